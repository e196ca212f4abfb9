"""Draws statements. They mostly suit the state that the client last saw, which other clients are changing."""

import random
from collections.abc import Iterator
from contextlib import suppress

import model
from model import DIRECTORY, FUNCTION, INNER, SCHEMA, TABLES, VALUES, VIEWS, Op, Refused, State, Table, View

ROWS = {
    "insert": 8,
    "insert_all": 3,
    "insert_absent": 3,
    "insert_count": 2,
    "two_inserts": 1,
    "copy": 2,
    "overwrite": 1,
    "overwrite_dynamic": 2,
    "overwrite_from": 3,
    "replace_where": 2,
    "update": 6,
    "move_rows": 2,
    "delete": 3,
    "delete_last": 2,
    "truncate": 0.3,
    "merge": 6,
    "output": 2,
    "set_variable": 2,
    "guard": 1,
    "read": 6,
}
UPKEEP = {"compact": 6, "expire": 6, "travel": 5, "restore": 2, "rollback": 2, "tag": 2, "drop_tag": 1, "read_tag": 2}
COLUMNS = {
    "add_column": 5,
    "drop_column": 4,
    "rename_column": 5,
    "move_column": 2,
    "partition": 3,
    "evolve": 3,
    "set_property": 3,
    "property": 1,
}
NAMES = {
    "create": 10,
    "clone": 3,
    "drop": 8,
    "rename": 25,
    "create_view": 6,
    "drop_view": 3,
    "rename_view": 8,
    "read": 5,
}
SCHEMAS = {
    "create_schema": 4,
    "drop_schema": 4,
    "alter_schema": 3,
    "describe_schema": 2,
    "create": 5,
    "drop": 1,
    "insert": 2,
    "read": 2,
    "create_function": 4,
    "drop_function": 2,
    "call": 2,
    "export": 3,
}


def mix(*parts: tuple[dict, float]) -> dict[str, float]:
    return {kind: sum(weights.get(kind, 0) * share for weights, share in parts) for each, _ in parts for kind in each}


PROFILES = {
    "rows": mix((ROWS, 1), (UPKEEP, 0.5)),
    "upkeep": mix((ROWS, 1), (UPKEEP, 3)),
    "columns": mix((ROWS, 1), (UPKEEP, 0.7), (COLUMNS, 1.2)),
    "names": mix((ROWS, 0.3), (NAMES, 1)),
    "mixed": mix((ROWS, 1), (UPKEEP, 0.7), (COLUMNS, 0.5), (NAMES, 0.5)),
    "schemas": SCHEMAS,
}


class Draws:
    """Of one group. `marks` are earlier reads of tables, with the snapshot and the time at which they were made."""

    def __init__(self, rng: random.Random, profile: str, rest: bool) -> None:
        self.rng, self.profile, self.u, self.marks = rng, profile, 100, []
        self.format = rng.choice([1, 2, 2, 2, 3])
        lacks = ("rename", "rename_view") * (not rest) + ("output",) * (self.format != 2)
        self.weights = {kind: weight for kind, weight in PROFILES[profile].items() if kind not in lacks}

    def next(self, kind: str, t: str, **fields) -> Op:
        self.u += 7
        return {"op": kind, "t": t, "u": self.u, **fields}

    def round(self, state: State) -> list[list[Op]]:
        """Scripts to send at once. They are few and short, since the judge tries every order."""
        lengths = self.rng.choice(
            [[1, 1, 1, 1], [2, 2, 2, 2], [3, 3, 2], [4, 4], [5, 2, 1], [3, 2, 1, 1], [1, 1, 1, 1, 1]]
        )
        focus, contested = self.rng.choice(TABLES), self.next("key", "")["u"]
        return [list(self.script(dict(state), length, focus, contested)) for length in lengths]

    def duel(self, state: State) -> tuple[Op, list[Op]]:
        """A statement, and a script to overtake it.

        That ends in a read, so the first must act on what the script has left.
        """
        focus, contested = INNER if self.profile == "schemas" else self.rng.choice(TABLES), self.next("key", "")["u"]
        while (slow := next(self.script(dict(state), 1, focus, contested)))["op"] in (*model.READS, "guard", "expire"):
            pass
        others = list(self.script(dict(state), self.rng.choice([1, 1, 2, 3]), focus, contested))
        if self.rng.random() < 0.25:
            others = [self.statement(slow["op"], state, focus, contested)]
        return slow, [op for op in others if op["op"] != "output"] + [self.next("read", focus)]

    def script(self, state: State, length: int, focus: str, contested: int) -> Iterator[Op]:
        last = None
        for left in range(length, 0, -1):
            for _ in range(50):
                kind = (
                    "use_variable"
                    if last and last["op"] == "set_variable"
                    else self.rng.choices(list(self.weights), list(self.weights.values()))[0]
                )
                if kind == "output" and length > 1 or kind == "set_variable" and left == 1:
                    continue
                op, after = (
                    self.statement(kind, state, focus, contested)
                    | ({"of": last["u"]} if kind == "use_variable" else {}),
                    dict(state),
                )
                with suppress(Refused):
                    for step in model.steps(op):
                        step(after)
                    state = after
                    break
                if self.rng.random() < 0.04:
                    break
            yield (last := op)

    def statement(self, kind: str, state: State, focus: str, contested: int) -> Op:
        rng = self.rng
        t = INNER if self.profile == "schemas" else focus if rng.random() < 0.8 else rng.choice(TABLES)
        other, known = (
            TABLES[t == TABLES[0]],
            state.get(t) if isinstance(state.get(t), Table) else Table(("k", "p", "x", "y"), (), True),
        )
        op = self.next(kind, t)
        u, p, c = op["u"], rng.randrange(3), rng.choice(known.columns[2:] or VALUES)
        free = rng.choice(
            [name for name in VALUES if name not in known.columns] or [name for name in VALUES if name != c]
        )
        keys = sorted({row[0] for row in known.rows} | {contested})
        where = rng.choice(
            [["p", "=", p]] * 4
            + [
                ["k", "=", rng.choice(keys)],
                ["k", ">", rng.choice(keys)],
                ["k", "odd", p % 2],
                [c, ">", rng.choice(keys)],
            ]
        )
        mode, if_exists = rng.choice(["new", "keep", "replace"]), rng.random() < 0.5

        def rows(width: int = 3, within: int | None = None) -> list[list[int]]:
            return [
                [u + n, rng.randrange(3) if within is None else within, *(u + 1000 * i for i in range(width - 2))]
                for n in range(rng.randint(1, 3))
            ]

        def changes() -> list[list[int]]:
            return [
                [k, p, u + n]
                for n, k in enumerate(sorted({*rng.sample(keys, min(2, len(keys))), rng.choice([u, contested])}))
            ]

        match kind:
            case "insert" | "overwrite" | "overwrite_dynamic":
                return op | {"c": c, "rows": rows()}
            case "insert_all":
                return op | {"rows": rows(len(known.columns))}
            case "replace_where":
                return op | {"where": ["p", "=", p], "rows": rows(len(known.columns), p)}
            case "insert_absent":
                return op | {"c": c, "k": contested, "p": p}
            case "insert_count" | "use_variable":
                return op | {"c": c, "p": p}
            case "two_inserts" | "rename":
                return op | {"to": other}
            case "copy":
                return op | {"c": c, "source": other}
            case "overwrite_from":
                return op | {"c": c, "p": rng.randrange(3), "where": where}
            case "update":
                return op | {"c": c, "where": where}
            case "move_rows" | "delete" | "delete_last":
                return op | {"where": where}
            case "merge":
                return op | {"c": c, "p": p, "how": rng.choice(["plain", "partition", "sync"]), "rows": changes()}
            case "evolve":
                return op | {"c": free, "rows": changes()}
            case "output":
                return op | {
                    "columns": list(known.columns),
                    "rows": rows(len(known.columns)),
                    "mode": rng.choice(["append", "append", "overwrite"]),
                }
            case "guard":
                return op | {"r": rng.randrange(4)}
            case "compact":
                return op | dict(
                    zip(
                        ("option", "value"),
                        rng.choice([("rewrite-all", "true"), ("min-input-files", "2")]),
                        strict=False,
                    )
                )
            case "expire":
                return op | {"keep": rng.choice([1, 1, 3])}
            case "travel" | "restore" if self.marks:
                mark = rng.choice(self.marks[-6:])
                return op | {"c": c} | mark | ({} if rng.random() < 0.4 else {"time": None})
            case "rollback" if self.marks:
                return op | rng.choice(self.marks[-3:])
            case "tag" | "drop_tag":
                return op | {"mode": mode, "if_exists": if_exists}
            case "travel" | "restore" | "rollback" | "read":
                return op | {"op": "read", "t": rng.choice([t, t, *[name for name in VIEWS if name in state]])}
            case "add_column":
                return op | {"c": free}
            case "drop_column" | "move_column":
                return op | {"c": c}
            case "rename_column":
                return op | {"c": c, "name": free}
            case "partition":
                return op | {"parted": not known.parted}
            case "create":
                columns = ["k", "p", *rng.choice([["x", "y"]] * 3 + [["y", "x"], ["x"], ["x", "z"]])]
                return op | {
                    "mode": mode,
                    "columns": columns,
                    "parted": rng.random() < 0.8,
                    "format": self.format,
                    "rewrite": rng.choice(["merge-on-read", "merge-on-read", "copy-on-write"]),
                    "rows": rows(len(columns)) * (rng.random() < 0.6),
                }
            case "clone":
                return op | {"mode": "replace", "source": other, "parted": True, "format": self.format}
            case "drop":
                return op | {"if_exists": if_exists}
            case "create_view":
                return (
                    op
                    | {"mode": mode}
                    | ({"source": None} if rng.random() < 0.3 else {"t": rng.choice(VIEWS), "source": t})
                )
            case "drop_view":
                return op | {"t": t if isinstance(state.get(t), View) else rng.choice(VIEWS), "if_exists": if_exists}
            case "rename_view":
                return op | dict(zip(("t", "to"), rng.sample(VIEWS, 2), strict=False))
            case "create_function" | "drop_function" | "call":
                return op | {"t": FUNCTION, "mode": mode, "if_exists": if_exists}
            case "create_schema":
                return op | {"t": SCHEMA, "mode": rng.choice(["new", "keep"])}
            case "drop_schema" | "alter_schema" | "describe_schema":
                return op | {"t": SCHEMA, "if_exists": if_exists, "cascade": rng.random() < 0.6}
            case "export":
                return op | {"t": DIRECTORY, "mode": "replace"}
        return op
