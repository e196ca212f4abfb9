"""Submits, follows and cancels jobs."""

import base64
import os
import re
import time
import uuid
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import asdict
from datetime import date, datetime
from decimal import Decimal
from enum import Enum
from importlib import import_module
from pathlib import Path
from typing import Any, Literal, Self
from urllib.parse import quote, urlencode

from .arrow import with_durations
from .connection import LeaderConnection, read_cluster_file
from .model import Job, Pool, Refused, State, Statement, Table, Unreachable
from .pager import Pager
from .rows import Rows

Parameter = str | int | float | bool | Decimal | date
Location = str | os.PathLike[str]
Dialect = Literal["duckdb", "spark"]
WriteMode = Literal["create", "append", "overwrite_partitions", "overwrite"]

ROWS = "rows:"
PARQUET_ROWS = "rows:parquet"
ARROW_ROWS = "rows:arrow"
SPARK_ROWS = "rows:spark"
POLL_S = 10.0
MAX_WAIT_S = 30.0
# A subclass may show itself in any way, so each value is written as its base type would be. A subtype comes first.
TEXT_BY_TYPE: dict[type, Callable[[Any], str]] = {
    str: str.__str__,
    bool: bool.__repr__,
    int: int.__repr__,
    float: float.__repr__,
    Decimal: Decimal.__str__,
    datetime: datetime.__str__,
    date: date.__str__,
}


class NewKey(str):
    """A key that no earlier request can have had. A restored pool takes it, though it refuses other unknown keys."""

    # The pool's incarnation that a try has named, once one may have acted. No later one may then be named.
    sent_under: str | None = None


class Client:
    """One cluster. Every call finds the leader by itself, and tries for `patience_s`."""

    def __init__(
        self, coordinators: Sequence[str], token: str, *, authority: Path | None = None, patience_s: float = 60
    ) -> None:
        self._leader = LeaderConnection(coordinators, token, authority, patience_s)
        self._incarnation = ""

    @classmethod
    def from_file(cls, path: Location | None = None, *, patience_s: float = 60) -> Self:
        """Connect as a `cluster.json` says: by default, the one that DAYBREAK_CLUSTER names."""
        coordinators, token, authority = read_cluster_file(path)
        return cls(coordinators, token, authority=authority, patience_s=patience_s)

    def submit(
        self,
        sql: str,
        *,
        output: Location | None = None,
        tables: Mapping[str, Location | Table] | None = None,
        parameters: Mapping[str, Parameter] | None = None,
        team: str | None = None,
        name: str | None = None,
        key: str | None = None,
        deadline: datetime | None = None,
        after: Sequence[str] = (),
        overwrite: bool = False,
        mode: WriteMode | None = None,
        partition_by: Sequence[str] = (),
        dialect: Dialect | None = None,
    ) -> Job:
        """Return the job once it is durable. The same `key` from the same team gives the same job.

        A script has no `output`. `mode` and `partition_by` are for a table: `iceberg:FOLDER` or `NAMESPACE.TABLE`.
        """
        # Without a key, a request that is repeated after a lost reply would make a second job.
        key = NewKey(uuid.uuid4()) if key is None else key
        submission = _request(sql, output, tables, parameters, after, mode, partition_by, dialect) | {
            "team": team,
            "name": name,
            "key": key,
            "deadline": deadline.astimezone().isoformat() if deadline else None,
            "overwrite": overwrite,
        }
        try:
            if isinstance(key, NewKey):
                return Job.from_json(self._submit_under(key, submission))
            return Job.from_json(self._leader.send("POST", "/v1/jobs", submission))
        except Unreachable as error:
            advice = f"To try again without making a second job, submit it with the key {submission['key']}."
            raise Unreachable(f"{error}\n{advice}") from error

    def _submit_under(self, key: NewKey, submission: object) -> Any:
        named = self._incarnation if key.sent_under is None else key.sent_under
        path = f"/v1/jobs?incarnation={named}" if named else "/v1/jobs"
        try:
            return self._leader.send("POST", path, submission, unanswered=lambda: setattr(key, "sent_under", named))
        except Refused as refusal:
            if refusal.code != "KEY_IN_DOUBT":
                raise
            self._incarnation = self._leader.send("GET", "/v1/restore")["incarnation"]
            if key.sent_under is not None or self._incarnation == named:
                raise
        return self._submit_under(key, submission)

    def query(self, sql: str, **options: Any) -> Rows:
        """Run a query or a script, with the options of `submit`, and return its last statement's rows.

        Raise `JobFailed` if it fails. A statement such as INSERT gives no rows and no columns.
        """
        job = self._run(sql, ROWS, options)
        return self.rows(job.id) if self._has_rows(job) else Rows(lambda _: {"columns": [], "rows": [], "next": None})

    def query_arrow(self, sql: str, **options: Any) -> Any:
        """The same as a `pyarrow.Table`, which needs that package."""
        pa, pq = import_module("pyarrow"), import_module("pyarrow.parquet")
        job = self._run(sql, ARROW_ROWS, options)
        if not self._has_rows(job):
            return pa.table({})
        pieces = Pager(self._pages(job.id, "file"), lambda piece: [piece["data"]])
        return with_durations(pq.ParquetFile(pa.BufferReader(b"".join(map(base64.b64decode, pieces)))).read())

    def rows(self, job_id: str) -> Rows:
        """Return the rows of a job that has succeeded with the output "rows:"."""
        return Rows(self._pages(job_id, "rows"))

    def statements(self, job_id: str) -> list[Statement]:
        """Return how far each statement of a script has got."""
        return [
            Statement.from_json(each) for each in self._leader.send("GET", f"{_route(job_id)}/detail")["statements"]
        ]

    def _run(self, sql: str, output: str, options: Mapping[str, Any]) -> Job:
        key = NewKey(uuid.uuid4()) if options.get("key") is None else options["key"]
        try:
            job = self.submit(sql, output=output, **{**options, "key": key})
            return self.wait(job.id).check()
        except KeyboardInterrupt:
            self._cancel_key(key, options.get("team"))
            raise

    def _has_rows(self, job: Job) -> bool:
        """A script keeps the output that it was given, and a query gets its result's place."""
        is_script = job.output in (ROWS, PARQUET_ROWS, ARROW_ROWS)
        return not is_script or self._leader.send("GET", f"{_route(job.id)}/outcome")["rows"] is not None

    def _cancel_key(self, key: str, team: str | None) -> None:
        """Cancel the key's job. If it has none, its submission is refused as CANCELLED from now on."""
        self._leader.send("POST", "/v1/cancel", {"key": key, "team": team})

    def _pages(self, job_id: str, form: str) -> Callable[[Any], Any]:
        return lambda start: self._leader.send("GET", f"{_route(job_id)}/{form}?from={start or 0}")

    def compare(
        self,
        job_id: str,
        sql: str,
        *,
        output: Location | None = None,
        tables: Mapping[str, Location | Table] | None = None,
        parameters: Mapping[str, Parameter] | None = None,
        after: Sequence[str] = (),
        mode: WriteMode | None = None,
        partition_by: Sequence[str] = (),
        dialect: Dialect | None = None,
    ) -> list[str]:
        """Return what keeps a job from standing in for this submission: "request", "input", "output", or nothing."""
        request = _request(sql, output, tables, parameters, after, mode, partition_by, dialect)
        comparison = self._leader.send("POST", f"{_route(job_id)}/compare", request)
        return [part for part in ("request", "input", "output") if comparison[f"{part}_changed"]]

    def status(self, job_id: str, *, wait_s: float = 0) -> Job:
        """Return the job's status, after up to `wait_s`, and 30 s at most, if it has not ended."""
        wait_s = min(wait_s, MAX_WAIT_S)
        return Job.from_json(self._leader.send("GET", f"{_route(job_id)}?wait_ms={wait_s * 1000:.0f}", held_s=wait_s))

    def find(self, key: str, *, team: str | None = None) -> Job | None:
        """Return the job that `submit` would give for this key and team, if there is one."""
        if not key:
            return None  # No job has that key, and a query would leave it out.
        jobs = self._leader.send("GET", f"/v1/jobs?{_query(key=key, team=team)}")["jobs"]
        return Job.from_json(jobs[0]) if jobs else None

    def wait(self, job_id: str, *, timeout_s: float = float("inf")) -> Job:
        """Return the job once it has ended, however it did. It keeps waiting while no leader answers."""
        give_up = time.monotonic() + timeout_s
        while True:
            with suppress(Unreachable):
                job = self.status(job_id, wait_s=max(0, min(POLL_S, give_up - time.monotonic())))
                if job.state.ended:
                    return job
            if time.monotonic() >= give_up:
                raise TimeoutError(f"Job {job_id} has not ended after {timeout_s} s.")

    def cancel(self, job_id: str) -> Job:
        """Cancel the job. The status says whether it was too late, so this waits for a script's current statement."""
        job = self._send_cancel(job_id)
        return self.wait(job_id) if job.state in (State.WAITING, State.RUNNING) else job

    def _send_cancel(self, job_id: str) -> Job:
        return Job.from_json(self._leader.send("POST", f"{_route(job_id)}/cancel?wait_ms=0"))

    def jobs(self, *, team: str | None = None, state: State | None = None, key_prefix: str = "") -> Iterator[Job]:
        """Yield the jobs in the cluster's history, newest first. A `key_prefix` keeps to one team, as `find` does."""

        def fetch(before: str | None) -> Any:
            query = _query(team=team, state=state, key_prefix=key_prefix, before=before)
            return self._leader.send("GET", f"/v1/jobs?{query}")

        return Pager(fetch, lambda page: map(Job.from_json, page["jobs"]))

    def pool(self) -> Pool:
        """Return the pool's size, and the size that its jobs' deadlines need."""
        pool = self._leader.send("GET", "/v1/pool")
        return Pool(pool["workers"], pool["needed"]["workers"], pool["needed"]["jobs_beyond_help"])

    def _parameters_of(self, job_id: str) -> Mapping[str, str]:
        return self._leader.send("GET", f"{_route(job_id)}/detail")["submission"].get("parameters") or {}


def _request(
    sql: str,
    output: Location | None,
    tables: Mapping[str, Location | Table] | None,
    parameters: Mapping[str, Parameter] | None,
    after: Sequence[str],
    mode: WriteMode | None,
    partition_by: Sequence[str],
    dialect: Dialect | None,
) -> dict[str, Any]:
    """The parts of a submission that decide what it publishes."""
    request: dict[str, Any] = {
        "sql": sql,
        "output": output if output is None or _is_no_path(output) else _absolute(output),
        "tables": {table: _definition(source) for table, source in (tables or {}).items()},
        "parameters": {parameter: _text(parameter, value) for parameter, value in (parameters or {}).items()},
        "after": [after] if isinstance(after, str) else list(after),
    }
    if dialect:
        request["dialect"] = dialect
    if mode or partition_by:
        columns = [partition_by] if isinstance(partition_by, str) else list(partition_by)
        request["write"] = {"mode": mode, "partition_by": columns}
    return request


def _query(**values: str | None) -> str:
    return urlencode({name: _text(name, value) for name, value in values.items() if value})


def _route(job_id: str) -> str:
    return f"/v1/jobs/{quote(job_id, safe='')}"


def _text(name: str, value: Parameter) -> str:
    """Anything has a `str`: a query would take None for 'None', and a member of an enum for its name."""
    plain = value.value if isinstance(value, Enum) else value
    for kind, text in TEXT_BY_TYPE.items():
        if isinstance(plain, kind):
            return text(plain)
    raise TypeError(f"Parameter {name} must be a string, number, boolean or date, not {type(value).__name__}.")


def _is_no_path(output: Location) -> bool:
    return output in (ROWS, PARQUET_ROWS, ARROW_ROWS, SPARK_ROWS) or _names_table(output)


def _names_table(output: Location) -> bool:
    """Whether it is `namespace.table`, and no file in the working folder."""
    return isinstance(output, str) and bool(
        re.fullmatch(r"(?i)(?!.*\.(parquet|csv|jsonl?|gz)$)[-\w]+(\.[-\w]+)+", output)
    )


def _absolute(location: Location) -> str:
    text = _text("path", os.fspath(location))
    if text.startswith("iceberg:"):
        return "iceberg:" + _absolute(text.removeprefix("iceberg:"))
    if re.match(r"(?i)[a-z][a-z0-9+.-]+:/(?!/)", text):
        raise ValueError(
            f"{text} is a URL with one slash, as a Path makes it. Give s3://… as a string, or a plain path."
        )
    if "://" in text or text.startswith("catalog:"):
        return text
    # A path drops its last slash, by which a glob asks for folders only.
    return str(Path(text).absolute()) + ("/" if re.search(r"(?s)[*?\[{].*/\Z", text) else "")


def _definition(source: Location | Table) -> dict[str, Any]:
    table = source if isinstance(source, Table) else Table(os.fspath(source))
    return asdict(table) | {"path": _absolute(table.path)}
