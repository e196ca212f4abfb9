"""Judges a record of PySpark programs against the promises. Pure. verdict.py HISTORY judges one again."""

import itertools
import json
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

Json = dict[str, Any]
Rows = list[list[int]]  # each has a partition, a write's tag, the count of such rows, and the sums of id and n
Breaches = Iterator[tuple[str, Any]]

RULES = {
    "NO_ORDER": "A write that returned has its whole effect once, one that raised has none, and each read sees a state",
    "OUTSIDE_READER": "An outsider finds what the pool does, and a folder that has _SUCCESS is whole",
    "FAILURE": "No fault fails a call. Only an interrupt, a function's error, a mode or replaced files may",
    "MISSED_FAILURE": "A function's error fails its write, and so does an existing folder in the mode `error`",
    "SESSION": "A session keeps its settings, views, variables and functions, and changes each once",
    "KEPT_ROWS": "A checkpoint never changes, and a cache only after its session writes its table",
    "WRONG_ANSWER": "Each row counts once, a statement sees one answer of a function or draw, and results keep order",
    "SEED": "The same seed draws the same values",
    "UNFINISHED": "With a majority and a worker, each program and each job ends",
    "LEFT_BEHIND": "No upload, waiting file or stored row outlasts its job or session",
    "NODE_FAILED": "No node ends by itself, or logs a fault of its own",
}


def after(rows: Rows, write: Json) -> Rows:
    count, partitions = write["rows"], write["partitions"]
    new = [[partition, write["tag"], count, sum(range(count)), count] for partition in partitions]
    match write["mode"]:
        case "append":
            return sorted(rows + new)
        case "overwrite" | "replace":
            return sorted(new)
        case "dynamic" | "where":
            return sorted([row for row in rows if row[0] not in partitions] + new)
        case "merge":
            return [
                [*row[:4], row[4] + min(count, row[2]) * (row[1] == write["target"] and row[0] in partitions)]
                for row in rows
            ]
        case "delete":
            return [row for row in rows if row[:2] != [partitions[0], write["target"]]]
    return rows


def of_write(write: Json) -> Breaches:
    # A merge reads no source if no row can match, and these other modes never do.
    must_fail = write["poisoned"] and write["mode"] not in ("ignore", "delete", "merge") or write["mode"] == "error"
    excuses = (
        ["ZeroDivisionError"] * write["poisoned"]
        + ["OPERATION_CANCELED"] * bool(write["interrupted_after"])
        + ["PATH_ALREADY_EXISTS"] * (write["mode"] == "error")
    )
    if "error" in write and not any(excuse in write["error"] for excuse in excuses):
        yield "FAILURE", write
    if must_fail and "error" not in write:
        yield "MISSED_FAILURE", write


def of_races(lines: list[Json]) -> Breaches:
    states: dict[str, Rows | None] = {}
    for line in lines:
        if line["kind"] == "table" and line["rows"] != states.get(line["place"]):
            yield "OUTSIDE_READER", line
        if line["kind"] != "race":
            continue
        before, last = states.get(line["place"], []), line["after"].get("got")
        states[line["place"]] = last
        for write in line["writes"]:
            yield from of_write(write)
        for read in line["reads"]:
            if "error" in read and ("INPUT_CHANGED" not in read["error"] or not line["outside"]):
                yield "FAILURE", read
        if last is None:
            yield "FAILURE", line["after"]
        if before is None or last is None:
            continue
        orders = itertools.permutations(write for write in line["writes"] if "error" not in write)
        courses = [list(itertools.accumulate(order, after, initial=before)) for order in orders]
        seen = [read["got"] for read in line["reads"] if "got" in read]
        courses = [course for course in courses if course[-1] == last and all(rows in course for rows in seen)]
        if not courses:
            yield "NO_ORDER", line | {"before": before}
        elif not any(all(rows in course for rows in line["looks"]) for course in courses) or (
            line["outside"] and line["outside"] != {"whole": True, "rows": last}
        ):
            yield "OUTSIDE_READER", line | {"before": before}


def of_sessions(lines: list[Json]) -> Breaches:
    parts: dict[tuple[str, str], int | None] = {}
    missing = {"view": "TABLE_OR_VIEW_NOT_FOUND", "function": "UNRESOLVED_ROUTINE"}
    for line in lines:
        key = line.get("session"), line.get("part", "").removeprefix("has ")
        if line["kind"] == "change" and "error" in line:
            yield "FAILURE", line
        elif line["kind"] == "change":
            parts[key] = line["value"] + parts[key] if line["how"] == "add" else line["value"]
            if line["how"] == "drop" and line["got"] is not True:
                yield "SESSION", line
        elif line["kind"] == "recall":
            wanted = parts.get(key) is not None if line["part"] == "has view" else parts.get(key)
            if line.get("got") != wanted or "error" in line and missing.get(line["part"], "?!") not in line["error"]:
                yield "SESSION", line | {"wanted": wanted}


def of_kept_rows(lines: list[Json]) -> Breaches:
    frames: dict[str, Json] = {}
    for line in lines:
        if line["kind"] in ("keep", "grow", "release", "reread") and "error" in line:
            yield "FAILURE", line
        elif line["kind"] == "keep":
            frames[line["frame"]] = {"how": line["how"], "token": line["token"], "rows": line["rows"]}
        elif line["kind"] == "grow" and (frame := frames[line["frame"]])["how"].startswith("cache"):
            frame["rows"] += line["rows"]
            frame.pop("digest", None)
        elif line["kind"] == "reread":
            frame = frames[line["frame"]]
            if line["got"] != [frame["rows"], sum(range(frame["rows"])), frame.setdefault("digest", line["got"][2])]:
                yield "KEPT_ROWS", line | frame


def of_answers(lines: list[Json]) -> Breaches:
    first: dict[tuple[str, int], list[int]] = {}
    for line in (line for line in lines if line["kind"] == "answer"):
        if "error" in line:
            yield "FAILURE", line
        elif line["question"] == "seeded":
            if first.setdefault((line["way"], line["rows"]), line["got"]) != line["got"]:
                yield "SEED", line
        elif line["got"] != [line["rows"], sum(range(line["rows"])), 0]:
            yield "WRONG_ANSWER", line


def of_pool(lines: list[Json]) -> Breaches:
    for line in lines:
        match line["kind"]:
            case "ended" if line["code"] != 0:
                yield "UNFINISHED" if line["code"] is None else "FAILURE", line
            case "census" if line["live"]:
                yield "UNFINISHED", line
            case "leftovers" if line["things"]:
                yield "LEFT_BEHIND", line
            case "trouble":
                yield "NODE_FAILED", line
    if not any(line["kind"] == "leftovers" for line in lines):
        yield "UNFINISHED", "The record has no end."


def breaches(lines: list[Json]) -> list[tuple[str, Any]]:
    return [found for part in (of_races, of_sessions, of_kept_rows, of_answers, of_pool) for found in part(lines)]


def load(path: Path) -> list[Json]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def report(path: Path) -> int:
    lines = load(path)
    found = breaches(lines)
    for rule, evidence in found:
        print(rule, json.dumps(evidence)[:1500])
    counts = Counter(line["kind"] for line in lines)
    writes = [write for line in lines for write in line.get("writes", [])]
    print(
        f"{len(writes)} writes ({sum('error' in write for write in writes)} raised),",
        ", ".join(f"{counts[kind]} {kind}" for kind in ("race", "change", "recall", "reread", "answer", "fault")),
    )
    print(f"Breaches: {dict(Counter(rule for rule, _ in found)) or 'none'}")
    return int(bool(found))


if __name__ == "__main__":
    sys.exit(report(Path(sys.argv[1])))
