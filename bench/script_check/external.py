"""What racing creations and drops of one external table must leave. Pure."""

import itertools
from collections.abc import Iterator
from typing import Any

Json = dict[str, Any]

STATEMENTS = {
    "create": "CREATE EXTERNAL TABLE {table} (n BIGINT) USING csv LOCATION 's3://lake/{folder}'",
    "keep": "CREATE TABLE IF NOT EXISTS {table} (n BIGINT) STORED AS TEXTFILE LOCATION 's3://lake/{folder}'",
    "fill": "CREATE TABLE {table} USING csv LOCATION 's3://lake/{folder}' AS SELECT {n} AS n",
    "drop": "DROP TABLE {table}",
    "purge": "DROP TABLE IF EXISTS {table} PURGE",
}
NO_TABLE, REFUSED = 0, -1


def after(named: int, change: Json) -> int:
    """A table is known by the one number in its folder."""
    kind = change["kind"]
    if named == REFUSED or (kind, named == NO_TABLE) in (("create", False), ("fill", False), ("drop", True)):
        return REFUSED
    return NO_TABLE if kind in ("drop", "purge") else change["n"] if named == NO_TABLE else named


def breaches(race: Json) -> Iterator[tuple[str, str]]:
    done = [change for change in race["changes"] if change["state"] == "succeeded"]
    failed = [change for change in race["changes"] if change not in done and change.get("error_code") != "CANCELLED"]
    courses = [
        list(itertools.accumulate(order, after, initial=race["before"])) for order in itertools.permutations(done)
    ]
    courses = [course for course in courses if course[-1] == race["after"]]
    if any(change.get("error_code") == "OUTCOME_UNKNOWN" for change in failed):
        yield "OUTCOME_UNKNOWN", str(race)
    elif not courses:
        yield "WRONG_EXTERNAL", str(race)
    elif not any(all(any(after(named, one) == REFUSED for named in each) for one in failed) for each in courses):
        yield "UNEXPLAINED_FAILURE", str(race)
    for change in race["changes"]:
        # Its files come before its name, so one that fails may have written them.
        allowed = [[change["n"]]] if change in done else [[change["n"]], []]
        if change["kind"] == "fill" and change["written"] not in allowed:
            yield "WRONG_EXTERNAL", f"its folder has {change['written']}: {change}"
    if race["gone"]:
        yield "WRONG_EXTERNAL", f"files are gone: {race}"
