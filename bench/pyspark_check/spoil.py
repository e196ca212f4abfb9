"""Spoils copies of a record, to show that each rule can fail: spoil.py HISTORY"""

import copy
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

from verdict import RULES, Json, breaches, load

Test = Callable[[Json], Any]


def appended(line: Json) -> Json | None:
    """A write whose rows are still there after its round."""
    tags = {row[1] for row in line.get("after", {}).get("got", [])}
    return next((write for write in line.get("writes", []) if write["tag"] in tags), None)


def scale(rows: list[list[int]], tag: int, times: int) -> None:
    rows[:] = [row[:2] + [each * times for each in row[2:]] if row[1] == tag else row for row in rows]
    rows[:] = [row for row in rows if row[2]]


def bump(values: list[int], place: int) -> None:
    values[place] += 1


def asked(question: str) -> Test:
    return lambda line: line.get("question") == question and "got" in line


def of_kind(kind: str, **fields: Any) -> Test:
    return lambda line: line["kind"] == kind and "error" not in line and fields.items() <= line.items()


def raised(line: Json) -> Json | None:
    return next((write for write in line.get("writes", []) if "PATH_ALREADY" in write.get("error", "")), None)


SPOILERS: list[tuple[str, str, Test, Callable[[Json], object]]] = [
    ("NO_ORDER", "a write lands twice", appended, lambda line: scale(line["after"]["got"], appended(line)["tag"], 2)),
    ("NO_ORDER", "a write is lost", appended, lambda line: scale(line["after"]["got"], appended(line)["tag"], 0)),
    ("NO_ORDER", "a cancelled write lands", appended, lambda line: appended(line).update(error="OPERATION_CANCELED")),
    ("NO_ORDER", "a read sees a part", appended, lambda line: line["reads"].append({"got": line["after"]["got"][1:]})),
    ("OUTSIDE_READER", "a marked part", appended, lambda line: line["looks"].append(line["after"]["got"][1:])),
    ("OUTSIDE_READER", "no _SUCCESS", lambda line: line.get("outside"), lambda line: line["outside"].update(whole=0)),
    ("OUTSIDE_READER", "a table lacks rows", of_kind("table"), lambda line: line["rows"].pop()),
    ("FAILURE", "a call fails", asked("pages"), lambda line: line.update(error="UNAVAILABLE")),
    ("MISSED_FAILURE", "an existing folder is no error", raised, lambda line: raised(line).pop("error")),
    ("SESSION", "a variable is off", of_kind("recall", part="variable"), lambda line: line.update(got=line["got"] + 1)),
    ("SESSION", "a view is gone", of_kind("recall", part="has view", got=True), lambda line: line.update(got=False)),
    ("KEPT_ROWS", "other values", of_kind("reread"), lambda line: bump(line["got"], 2)),
    ("KEPT_ROWS", "a row more", of_kind("reread"), lambda line: bump(line["got"], 0)),
    ("WRONG_ANSWER", "two answers of a function", asked("regrouped"), lambda line: bump(line["got"], 2)),
    ("WRONG_ANSWER", "a row of a page twice", asked("pages"), lambda line: bump(line["got"], 0)),
    ("SEED", "another draw", asked("seeded"), lambda line: bump(line["got"], 2)),
    ("UNFINISHED", "a program hangs", of_kind("ended"), lambda line: line.update(code=None)),
    ("LEFT_BEHIND", "an upload stays", of_kind("leftovers"), lambda line: line["things"].append("upload")),
    ("NODE_FAILED", "a node ends", of_kind("started"), lambda line: line.update(kind="trouble")),
]


def main(path: Path) -> int:
    """A first read has nothing to differ from, so each spoiler has the last five lines that suit it."""
    assert {rule for rule, *_ in SPOILERS} == RULES.keys()
    lines, missed = load(path), 0
    known = [rule for rule, _ in breaches(lines)]
    for rule, what, suits, spoil in SPOILERS:
        places, caught = [place for place, line in enumerate(lines) if suits(line)][-5:], 0
        for place in places:
            spoil(spoilt := copy.deepcopy(lines[place]))
            found = [each for each, _ in breaches([*lines[:place], spoilt, *lines[place + 1 :]])]
            caught += found.count(rule) > known.count(rule)
        missed += not caught
        print(f"{rule}: {what}: caught in {caught} of {len(places)}")
    return int(missed > 0)


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1])))
