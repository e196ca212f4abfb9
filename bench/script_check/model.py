"""What each statement says, and what it does to one schema's names. Pure.

A statement is a dict: `op` is its kind, `t` its name, and `u` a number that no other statement has. Values are mixed
with `u`, so statements neither commute nor repeat unseen. Every table has the columns k and p, and then some of x, y
and z. A statement is one step, unless the manual says that it reads another name first, or has several commits.
"""

from collections.abc import Callable
from typing import Any, NamedTuple

M = 1_000_003
Op = dict[str, Any]
State = dict[str, Any]  # by name; those that begin with $ are what a statement has read and not yet used
Step = Callable[[State], Any]

TABLES, VIEWS, VALUES = ("a", "b"), ("v", "w"), ("x", "y", "z")
SCHEMA, INNER, FUNCTION, DIRECTORY = "s", "t", "f", "d"  # INNER is a table in SCHEMA, which lies beside the group's own
READS = ("read", "travel", "read_tag", "call", "describe_schema", "list", "property", "fetch")
CHANGE_COLUMNS = ("add_column", "drop_column", "rename_column", "move_column", "evolve", "create", "clone")
SPARK_ONLY = (
    "set_variable",
    "use_variable",
    "guard",
    "two_inserts",
    "export",
    "evolve",
    "describe_schema",
    "list",
    "property",
    "create_function",
    "call",
)


class Refused(Exception):
    """The statement cannot run in this state."""


class Table(NamedTuple):
    columns: tuple[str, ...]
    ids: tuple[Any, ...]  # of the columns
    parted: bool
    rows: tuple[tuple, ...] = ()
    property: int | None = None
    kept: frozenset = frozenset()  # the marked snapshots that it must have
    known: frozenset = frozenset()  # those that it may have
    ancestors: frozenset = frozenset()  # those that a rollback must take
    marked_ids: frozenset = frozenset()  # each mark, with the ids that the columns had then
    tag: tuple | None = None  # k and p of the tagged rows


class View(NamedTuple):
    source: str | None
    u: int


def ordered(rows) -> tuple[tuple, ...]:
    return tuple(sorted(map(tuple, rows), key=lambda row: [(value is None, value or 0) for value in row]))


def require(holds: object) -> None:
    if not holds:
        raise Refused


# The text


def sql(op: Op, schema: str, spark: bool, bare: bool) -> list[str]:
    """Its statements, of which the last is the one that counts. With `bare`, the session is in `schema`."""

    def named(name: str) -> str:
        return (
            f"{schema}_s"
            if name == SCHEMA
            else f"{schema}_s.t"
            if name == INNER
            else name
            if bare
            else f"{schema}.{name}"
        )

    def values(rows) -> str:
        return "VALUES " + ", ".join(f"({', '.join(map(str, row))})" for row in rows)

    def typed(columns, rows) -> str:
        casts = ", ".join(f"CAST({name} AS BIGINT) AS {name}" for name in columns)
        return f"SELECT {casts} FROM ({values(rows)}) AS n({', '.join(columns)})"

    t, u, c, rows = named(op["t"]), op["u"], op.get("c"), op.get("rows")
    source, where = op.get("source") and named(op["source"]), op.get("where") and condition(op["where"])
    replace, absent = ("OR REPLACE " * (op.get("mode") == "replace"), "IF NOT EXISTS " * (op.get("mode") == "keep"))
    exists = "IF EXISTS " * bool(op.get("if_exists"))
    modes = "".join(f", 'write.{kind}.mode' = '{op.get('rewrite')}'" for kind in ("delete", "update", "merge"))
    properties = f"'format-version' = '{op.get('format')}'" + modes * ("rewrite" in op)
    layout = " PARTITIONED BY (p)" * bool(op.get("parted")) + f" TBLPROPERTIES ({properties})"
    past = f"TIMESTAMP AS OF '{op['time']}'" if op.get("time") else f"VERSION AS OF {op.get('snapshot')}"
    match op["op"]:
        case "insert":
            return [f"INSERT INTO {t} (k, p, {c}) {values(rows)}"]
        case "insert_all":
            return [f"INSERT INTO {t} {values(rows)}"]
        case "insert_absent":
            return [
                f"INSERT INTO {t} (k, p, {c}) SELECT {op['k']}, {op['p']}, {u} WHERE NOT EXISTS (SELECT 1 FROM {t}"
                f" WHERE k = {op['k']})"
            ]
        case "insert_count":
            return [f"INSERT INTO {t} (k, p, {c}) SELECT {u}, {op['p']}, count(*) FROM {t}"]
        case "two_inserts":
            return [
                f"FROM (SELECT {u} AS n) INSERT INTO {t} (k, p) SELECT n, 0 INSERT INTO {named(op['to'])} (k, p) SELECT"
                " n, 1"
            ]
        case "copy":
            return [f"INSERT INTO {t} (k, p, {c}) SELECT {u}, p, sum(k) FROM {source} GROUP BY p"]
        case "overwrite":
            return [f"INSERT OVERWRITE {t} (k, p, {c}) {values(rows)}"]
        case "overwrite_dynamic":
            return [f"INSERT OVERWRITE {t} PARTITION (p) (k, p, {c}) {values(rows)}"]
        case "overwrite_from":
            return [
                f"INSERT OVERWRITE {t} PARTITION (p = {op['p']}) (k, {c}) SELECT {u}, (coalesce(sum({c}), 0) + {u}) %"
                f" {M} FROM {t} WHERE {where}"
            ]
        case "replace_where":
            return [f"INSERT INTO {t} REPLACE WHERE {where} {values(rows)}"]
        case "update":
            return [f"UPDATE {t} SET {c} = (3 * coalesce({c}, 0) + {u}) % {M} WHERE {where}"]
        case "move_rows":
            return [f"UPDATE {t} SET p = (p + 1) % 3 WHERE {where}"]
        case "delete":
            return [f"DELETE FROM {t} WHERE {where}"]
        case "delete_last":
            return [f"DELETE FROM {t} WHERE {where} AND k = (SELECT max(k) FROM {t})"]
        case "truncate":
            return [f"TRUNCATE TABLE {t}"]
        case "merge":
            within = f" AND o.p = {op['p']}" if op["how"] == "partition" else ""
            unmatched = f" WHEN NOT MATCHED BY SOURCE AND o.p = {op['p']} THEN DELETE" if op["how"] == "sync" else ""
            return [
                f"MERGE INTO {t} o USING ({typed(('k', 'p', 'n'), rows)}) s ON o.k = s.k{within} WHEN MATCHED AND s.n %"
                f" 5 = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET {c} = (3 * coalesce(o.{c}, 0) + s.n) % {M} WHEN NOT"
                f" MATCHED THEN INSERT (k, p, {c}) VALUES (s.k, s.p, s.n){unmatched}"
            ]
        case "evolve":
            return [
                f"MERGE WITH SCHEMA EVOLUTION INTO {t} o USING ({typed(('k', 'p', c), rows)}) s ON o.k = s.k WHEN"
                f" MATCHED THEN UPDATE SET {c} = s.{c} WHEN NOT MATCHED THEN INSERT (k, p, {c}) VALUES (s.k, s.p,"
                f" s.{c})"
            ]
        case "output":
            return [typed(op["columns"], rows)]
        case "set_variable":
            return [f"DECLARE n{u} BIGINT", f"SET VAR n{u} = (SELECT coalesce(sum(k), 0) FROM {t})"]
        case "use_variable":
            return [f"INSERT INTO {t} (k, p, {c}) SELECT {u}, 0, n{op['of']}"]
        case "guard":
            return [f"SELECT assert_true(count(*) % 4 <> {op['r']}, 'the guard') FROM {t}"]
        case "compact":
            return [
                f"CALL system.rewrite_data_files(table => '{t}', options => map('{op['option']}', '{op['value']}'))"
                if spark
                else f"CALL system.rewrite_data_files(table => '{t}')"
            ]
        case "expire":
            return [
                f"CALL system.expire_snapshots(table => '{t}', older_than => TIMESTAMP '2100-01-01 00:00:00',"
                f" retain_last => {op['keep']})"
            ]
        case "create" if rows:
            return [f"CREATE {replace}TABLE {absent}{t}{layout} AS {typed(op['columns'], rows)}"]
        case "create":
            return [
                f"CREATE {replace}TABLE {absent}{t} ({', '.join(f'{name} BIGINT' for name in op['columns'])}){layout}"
            ]
        case "clone":
            return [f"CREATE OR REPLACE TABLE {t}{layout} AS SELECT * FROM {source}"]
        case "drop":
            return [f"DROP TABLE {exists}{t}"]
        case "rename":
            return [f"ALTER TABLE {t} RENAME TO {named(op['to'])}"]
        case "add_column":
            return [f"ALTER TABLE {t} ADD COLUMN {c} BIGINT"]
        case "drop_column":
            return [f"ALTER TABLE {t} DROP COLUMN {c}"]
        case "rename_column":
            return [f"ALTER TABLE {t} RENAME COLUMN {c} TO {op['name']}"]
        case "move_column":
            return [f"ALTER TABLE {t} ALTER COLUMN {c} AFTER p"]
        case "partition":
            return [f"ALTER TABLE {t} {'ADD' if op['parted'] else 'DROP'} PARTITION FIELD p"]
        case "set_property":
            return [f"ALTER TABLE {t} SET TBLPROPERTIES ('m' = '{u}')"]
        case "property":
            return [f"SHOW TBLPROPERTIES {t}"]
        case "create_view":
            return [
                f"CREATE {replace}VIEW {absent}{t} AS "
                + (f"SELECT k, p, CAST({u} AS BIGINT) AS x FROM {source}" if source else typed("kpx", [(u, 0, u)]))
            ]
        case "drop_view":
            return [f"DROP VIEW {exists}{t}"]
        case "rename_view":
            return [f"ALTER VIEW {t} RENAME TO {named(op['to'])}"]
        case "create_function":
            return [f"CREATE {replace}FUNCTION {absent}{t}() RETURNS BIGINT RETURN {u}"]
        case "drop_function":
            return [f"DROP FUNCTION {exists}{t}"]
        case "call":
            return [f"SELECT {t}() AS n"]
        case "create_schema":
            return [f"CREATE SCHEMA {absent}{t}"]
        case "alter_schema":
            return [f"ALTER SCHEMA {t} SET DBPROPERTIES ('m' = '{u}')"]
        case "drop_schema":
            return [f"DROP SCHEMA {exists}{t}{' CASCADE' * op['cascade']}"]
        case "describe_schema":
            return [f"DESCRIBE SCHEMA EXTENDED {t}"]
        case "export":
            return [f"INSERT OVERWRITE DIRECTORY 's3://lake/out/{schema}' USING csv SELECT {u}"]
        case "read":
            return [f"SELECT * FROM {t}"]
        case "travel":
            return [f"SELECT * FROM {t} {past}"]
        case "restore":
            return [f"INSERT OVERWRITE {t} (k, p, {c}) SELECT k, p, {u} FROM {t} {past}"]
        case "rollback":
            return [f"CALL system.rollback_to_snapshot('{t}', {op['snapshot']})"]
        case "tag":
            return [f"ALTER TABLE {t} CREATE {replace}TAG {absent}g"]
        case "drop_tag":
            return [f"ALTER TABLE {t} DROP TAG {exists}g"]
        case "read_tag":
            return [f"SELECT k, p FROM {t} VERSION AS OF 'g'"]
        case "list":
            return [f"SHOW TABLES IN {schema}"]
    raise ValueError(op)


def condition(where: list) -> str:
    column, how, value = where
    return {"=": f"{column} = {value}", ">": f"{column} > {value}", "odd": f"{column} % 2 = {value}"}[how]


def overwrite_mode(op: Op) -> str | None:
    """The setting that it needs in Spark's dialect."""
    return {"overwrite": "static", "overwrite_from": "static", "restore": "static", "overwrite_dynamic": "dynamic"}.get(
        op["op"]
    )


def seen(op: Op, columns: list[str], rows: list[list]) -> Any:
    """A reply, in the form that the statement's last step gives."""
    match op["op"]:
        case "list":
            return tuple(sorted(row[columns.index("tableName")] for row in rows))
        case "property":
            return next((int(value) for name, value in rows if name == "m"), None)
        case "describe_schema":
            return next((int(value.removeprefix("m=")) for name, value in rows if name == "Properties" and value), 0)
        case "call" | "fetch":
            return int(rows[0][0]) if rows else None
    return tuple(columns), ordered([None if value is None else int(value) for value in row] for row in rows)


# The meaning


def table(state: State, name: str, *columns: str | None) -> Table:
    found = state.get(name)
    require(isinstance(found, Table) and all(column in found.columns for column in columns if column))
    return found


def records(of: Table) -> list[dict]:
    return [dict(zip(of.columns, row, strict=False)) for row in of.rows]


def holding(of: Table, rows: list[dict]) -> Table:
    return of._replace(rows=ordered([row.get(name) for name in of.columns] for row in rows))


def shaped(of: Table, columns: list[str], u: int) -> Table:
    """With these columns, of which those of a new name are null."""
    ids = dict(zip(of.columns, of.ids, strict=False))
    return holding(
        of._replace(columns=tuple(columns), ids=tuple(ids.get(name, (u, name)) for name in columns)), records(of)
    )


def contents(state: State, found: Any) -> tuple[tuple[str, ...], tuple[tuple, ...]]:
    require(isinstance(found, Table | View))
    if isinstance(found, Table):
        return found.columns, found.rows
    return ("k", "p", "x"), (
        ordered((*row[:2], found.u) for row in contents(state, state.get(found.source))[1])
        if found.source
        else ((found.u, 0, found.u),)
    )


def meets(row: dict, where: list) -> bool:
    column, how, value = where
    return (own := row[column]) is not None and {"=": own == value, ">": own > value, "odd": own % 2 == value}[how]


def changed_rows(op: Op, old: Table, read: Any) -> list[dict]:
    """The rows that a statement leaves in its table."""
    u, c, where, rows = op["u"], op.get("c"), op.get("where"), records(old)
    require(all(name in old.columns for name in (c, where and where[0]) if name))
    given = [dict(zip(("k", "p", c) if c else old.columns, row, strict=False)) for row in op.get("rows", ())]
    require(c or all(len(row) == len(old.columns) for row in op.get("rows", ())))
    hit = [row for row in rows if where and meets(row, where)]
    rest = [row for row in rows if not where or not meets(row, where)]
    match op["op"]:
        case "insert" | "insert_all":
            return rows + given
        case "insert_absent":
            return rows + [{"k": op["k"], "p": op["p"], c: u}] * all(row["k"] != op["k"] for row in rows)
        case "insert_count":
            return [*rows, {"k": u, "p": op["p"], c: len(rows)}]
        case "two_inserts":
            return [*rows, {"k": u, "p": op["p"]}]
        case "copy":
            return rows + [{"k": u, "p": p, c: total} for p, total in read]
        case "use_variable":
            return [*rows, {"k": u, "p": 0, c: read}]
        case "overwrite":
            return given
        case "restore":
            return [{"k": k, "p": p, c: u} for k, p in read]
        case "overwrite_dynamic":
            require(old.parted)
            return [row for row in rows if all(row["p"] != new["p"] for new in given)] + given
        case "overwrite_from":
            require(old.parted)
            return [row for row in rows if row["p"] != op["p"]] + [
                {"k": u, "p": op["p"], c: (sum(row[c] or 0 for row in hit) + u) % M}
            ]
        case "replace_where":
            return rest + given
        case "update":
            return rest + [row | {c: (3 * (row[c] or 0) + u) % M} for row in hit]
        case "move_rows":
            return rest + [row | {"p": (row["p"] + 1) % 3} for row in hit]
        case "delete":
            return rest
        case "delete_last":
            return rest + [row for row in hit if row["k"] != max(other["k"] for other in rows)]
        case "truncate":
            return []
        case "merge" | "evolve":

            def match_of(row: dict) -> dict | None:
                return next(
                    (
                        new
                        for new in given
                        if new["k"] == row["k"] and (op.get("how") != "partition" or row["p"] == op["p"])
                    ),
                    None,
                )

            left = [new for new in given if all(match_of(row) is not new for row in rows)]
            for row in rows:
                if not (new := match_of(row)):
                    left += [row] * (op.get("how") != "sync" or row["p"] != op["p"])
                elif op["op"] == "evolve":
                    left.append(row | {c: new[c]})
                elif new[c] % 5:
                    left.append(row | {c: (3 * (row[c] or 0) + new[c]) % M})
            return left
    raise ValueError(op)


def steps(op: Op, loose: frozenset = frozenset()) -> list[Step]:
    """Each changes the state that it is given, or raises Refused. The last of a read gives what it finds.

    `loose` names wrong behaviours to allow, by which the judge tells what kind of breach it has met.
    """
    kind, t, u, c, mode, own = op["op"], op["t"], op["u"], op.get("c"), op.get("mode"), f"${op['u']}"

    def keep(read: Step) -> Step:
        return lambda state: state.update({own: read(state)})

    def bind(state: State) -> None:
        state[own + "bound"] = (found := table(state, t)).columns, found.ids

    def write(state: State, op: Op = op) -> None:
        now, read = table(state, op["t"]), state.pop(f"${op.get('of', u)}", None)
        columns, ids = state.pop(own + "bound", (now.columns, now.ids))
        require(set(ids) <= set(now.ids))
        if (columns, ids) == (now.columns, now.ids):
            state[op["t"]] = holding(now, changed_rows(op, now, read))
            return
        then = now._replace(
            columns=tuple(dict(zip(ids, columns, strict=False)).get(each, str(each)) for each in now.ids)
        )
        if not c and "rows" in op:
            require(len(op["rows"][0]) == len(columns))
            op = op | {
                "rows": [
                    [dict(zip(columns, row, strict=False)).get(name) for name in then.columns] for row in op["rows"]
                ]
            }
        state[op["t"]] = now._replace(rows=holding(then, changed_rows(op, then, read)).rows)

    def create(state: State) -> None:
        columns, rows = state.pop(own) if kind == "clone" else (op["columns"], op.get("rows", ()))
        old = state.get(t)
        require(t != INNER or SCHEMA in state or old or "GHOST_TABLE" in loose)
        require(old is None or isinstance(old, Table) and mode != "new")
        if old is None or mode != "keep":
            made = shaped(old or Table((), (), False), columns, u)
            state[t] = made._replace(parted=op["parted"], rows=ordered(rows), ancestors=frozenset())

    def output(state: State) -> None:
        state.setdefault(t, shaped(Table((), (), False), op["columns"], u))
        old = table(state, t)
        require(set(old.columns) == set(op["columns"]))
        state[t] = holding(
            old, records(old) * (mode == "append") + [dict(zip(op["columns"], row, strict=False)) for row in op["rows"]]
        )

    def alter(state: State) -> None:
        old = table(state, t, None if kind in ("add_column", "evolve") else c)
        others = [name for name in old.columns if name != c]
        match kind:
            case "add_column" | "evolve":
                require(kind == "evolve" or c not in old.columns)
                state[t] = old if c in old.columns else shaped(old, [*others, c], u)
            case "drop_column":
                state[t] = shaped(old, others, u)
            case "move_column":
                state[t] = shaped(old, [*others[:2], c, *others[2:]], u)
            case "rename_column":
                require(op["name"] not in old.columns)
                state[t] = old._replace(columns=tuple(op["name"] if name == c else name for name in old.columns))
            case "partition":
                require(old.parted != op["parted"])
                state[t] = old._replace(parted=op["parted"])
            case "set_property":
                state[t] = old._replace(property=u)
            case "expire":
                state[t] = old._replace(kept=frozenset(), ancestors=frozenset())
            case "tag":
                require(old.tag is None or mode != "new")
                # A table that has never had a row may have no snapshot.
                require(old.rows or "failed" not in loose)
                if old.tag is None or mode == "replace":
                    state[t] = old._replace(tag=ordered(row[:2] for row in old.rows))
            case "drop_tag":
                require(old.tag is not None or op["if_exists"])
                state[t] = old._replace(tag=None)
            case "rollback":
                require(op["mark"] in (old.ancestors if "failed" in loose else old.known))
                ids = dict(old.marked_ids).get(op["mark"], op["then"][0])
                rows = [dict(zip(ids, row, strict=False)) for row in op["then"][1]]
                state[t] = old._replace(
                    rows=ordered([row.get(each) for each in old.ids] for row in rows), ancestors=frozenset()
                )

    def define(value: Any) -> Step:
        def step(state: State) -> None:
            old = state.get(t)
            require(old is None or mode == "keep" or mode == "replace" and type(old) is type(value))
            if old is None or mode == "replace":
                state[t] = value

        return step

    def drop(of: type) -> Step:
        def step(state: State) -> None:
            require(isinstance(state.get(t), of) or op["if_exists"])
            if isinstance(state.get(t), of):
                require(t != SCHEMA or INNER not in state or "GHOST_TABLE" in loose)
                del state[t]

        return step

    def rename(state: State) -> None:
        require(isinstance(state.get(t), Table if kind == "rename" else View) and op["to"] not in state)
        state[op["to"]] = state.pop(t)

    def existing(state: State, name: str = t) -> Any:
        require(name in state)
        return state[name]

    def read(state: State) -> Any:
        if isinstance(found := state.get(t), Table) and op.get("mark"):
            state[t] = found._replace(
                kept=found.kept | {u},
                known=found.known | {u},
                ancestors=found.ancestors | {u},
                marked_ids=found.marked_ids | {(u, found.ids)},
            )
        return contents(state, found)

    def travel(state: State) -> Any:
        # It may fail once there has been an expiry, and may succeed while it is the same table.
        require(op["mark"] in (table(state, t).kept if "failed" in loose else table(state, t).known))
        return tuple(op["then"][0]), ordered(op["then"][1])

    def totals(state: State) -> tuple:
        rows = contents(state, state.get(op["source"]))[1]
        return tuple((p, sum(row[0] for row in rows if row[1] == p)) for p in sorted({row[1] for row in rows}))

    def empty_schema(state: State) -> None:
        if SCHEMA in state:
            state.pop(INNER, None)

    binds = [bind] * ("STALE_COLUMNS" in loose)
    match kind:
        case "copy":
            return [keep(totals), *binds, write]
        case "restore":
            return [keep(lambda state: tuple(row[:2] for row in travel(state)[1])), *binds, write]
        case "two_inserts":
            return [lambda state: write(state, op | {"p": 0}), lambda state: write(state, op | {"t": op["to"], "p": 1})]
        case "evolve":
            return [lambda state: alter(state) or write(state)]
        case "output":
            return [output]
        case "set_variable":
            return [keep(lambda state: sum(row[0] for row in contents(state, state.get(t))[1]))]
        case "guard":
            return [lambda state: require(len(contents(state, state.get(t))[1]) % 4 != op["r"])]
        case "create":
            return [create]
        case "clone":
            return [keep(lambda state: contents(state, state.get(op["source"]))), create]
        case "drop":
            return [drop(Table)]
        case "drop_view":
            return [drop(View)]
        case "drop_function":
            return [drop(int)]
        case "drop_schema":
            return [empty_schema] * op["cascade"] + [drop(int)]
        case "rename" | "rename_view":
            return [rename]
        case (
            "add_column"
            | "drop_column"
            | "rename_column"
            | "move_column"
            | "partition"
            | "set_property"
            | "expire"
            | "compact"
            | "tag"
            | "drop_tag"
            | "rollback"
        ):
            return [alter]
        case "create_view" if op.get("source"):
            return [
                lambda state: require(op["source"] in state or mode == "keep" and t in state),
                define(View(op["source"], u)),
            ]
        case "create_view":
            return [define(View(None, u))]
        case "create_function" | "export":
            return [define(u)]
        case "create_schema":
            return [define(0)]
        case "alter_schema":
            return [lambda state: require(t in state) or state.update({t: u})]
        case "call" | "describe_schema":
            return [existing]
        case "fetch":
            return [lambda state: state.get(t)]
        case "property":
            return [lambda state: getattr(existing(state), "property", None)]
        case "read" if t in VIEWS:
            return [keep(existing), lambda state: contents(state, state.pop(own))]
        case "read":
            return [read]
        case "travel":
            return [travel]
        case "read_tag":
            return [lambda state: require(table(state, t).tag is not None) or (("k", "p"), table(state, t).tag)]
        case "list":
            return [lambda state: tuple(sorted(state.keys() & {*TABLES, *VIEWS}))]
    return [*binds, write]


# Large results


def csv_field(value: object) -> str:
    text = "" if value is None else str(value)
    return '"' + text.replace('"', '""') + '"' if value == "" or "," in text else text


def large_result(count: int, factor: int) -> str:
    """The CSV file that the query of users.Reader must give."""
    return "k,n,s\n" + "".join(
        f"{k},{(4 * k + 6 * count) * factor},{csv_field('a,"b\n' * (k % 13) if k % 7 else None)}\n"
        for k in range(count)
    )
