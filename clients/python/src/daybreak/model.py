"""What the client sends, gets back and raises."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from datetime import datetime
from enum import StrEnum
from typing import Any, Literal, Self


class State(StrEnum):
    WAITING = "waiting"
    RUNNING = "running"
    COMMITTING = "committing"
    SUCCEEDED = "succeeded"
    FAILED = "failed"
    CANCELLED = "cancelled"

    @property
    def ended(self) -> bool:
        return self in (State.SUCCEEDED, State.FAILED, State.CANCELLED)


@dataclass(frozen=True)
class Table:
    """A file, folder or glob, with SQL types declared for its columns by name.

    `options` says how its text files are written, such as `{"header": False, "null_text": "NA"}`.
    """

    path: str
    format: Literal["parquet", "orc", "avro", "csv", "jsonl", "text"] | None = None
    columns: Mapping[str, str] = field(default_factory=dict)
    partition_columns: Mapping[str, str] = field(default_factory=dict)
    options: Mapping[str, str | bool | Sequence[str]] | None = None


@dataclass(frozen=True)
class Pool:
    """`workers_needed` is 0 if no job is unfinished. `jobs_beyond_help` would be late on any pool."""

    workers: int
    workers_needed: int
    jobs_beyond_help: int


@dataclass(frozen=True)
class Job:
    """A job's status at one moment. `reason` is why it failed, or what it is waiting for."""

    id: str
    name: str | None
    team: str
    state: State
    reason: str | None
    error_code: str | None
    output: str
    progress: float
    forecast: datetime | None

    @classmethod
    def from_json(cls, status: Mapping[str, Any]) -> Self:
        forecast = status.get("forecast")
        return cls(
            id=status["id"],
            name=status.get("name"),
            team=status["team"],
            state=State(status["state"]),
            reason=status.get("reason"),
            error_code=status.get("error_code"),
            output=status["output"],
            progress=status["progress"],
            forecast=datetime.fromisoformat(forecast) if forecast else None,
        )

    @property
    def outcome_unknown(self) -> bool:
        """Whether it failed though its output may have been published. Do not run it again unchecked."""
        return self.error_code == "OUTCOME_UNKNOWN"

    def check(self) -> Self:
        """Return this job if it has succeeded, and raise `JobFailed` otherwise."""
        if self.state is not State.SUCCEEDED:
            raise JobFailed(self)
        return self


class DaybreakError(Exception):
    """The base of every error that the client raises."""


class Refused(DaybreakError):
    """The cluster said no, and would say so again. `code` is the cause's stable name."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code


class Unreachable(DaybreakError):
    """No leader answered. A submission may still have been taken: repeat it with the same key."""


@dataclass(frozen=True)
class Statement:
    """One statement of a script. Its `state` is None if the script has not come to it."""

    number: int
    line: int
    sql: str
    state: State | None
    changed: bool
    """Whether it has changed a table or the catalog."""

    @classmethod
    def from_json(cls, json: Mapping[str, Any]) -> Self:
        state = State(json["state"]) if json["state"] else None
        return cls(json["number"], json["line"], json["sql"], state, json["changed"])


class JobFailed(DaybreakError):
    def __init__(self, job: Job) -> None:
        super().__init__(f"Job {job.id} is {job.state}: {job.reason}")
        self.job = job
