"""Which job belongs to a try of an Airflow task."""

import hashlib
import posixpath
import re
import sys
import uuid
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import Any

from airflow.exceptions import AirflowFailException
from airflow.sdk import Context

from .client import ROWS, Client, NewKey
from .model import Job, Refused, State

# A parameter that no query can name. A job's status gives only the path that the pool resolved.
OUTPUT_AS_WRITTEN = "airflow.output_url"


class Tries:
    """The jobs of a task's tries since it was last cleared. Their keys are one stem and a rising number.

    A number is used again until it has a job, and no template has a part in a key. So a submission
    that is still on its way from a try that died cannot become a second job.
    """

    def __init__(self, client: Client, team: str | None, context: Context, changes: Callable[[Job], list[str]]) -> None:
        """`changes` says how a job differs from the one that this try would submit."""
        self._client = client
        self._changes = changes
        self._team = team
        operator: Any = context["task"]
        self._operator = operator
        self._task: Any = context["ti"]
        task = self._task
        run: Any = context["dag_run"]
        # `airflow tasks test` borrows a real task's identity, and must leave its jobs alone.
        trial = uuid.uuid4().hex if sys.argv[1:3] == ["tasks", "test"] else ""
        self._any_try = _digest(task.dag_id, task.run_id, task.task_id, task.map_index, trial)
        self._clears: int = run.clear_number
        self._since_clear = self._any_try + _digest(task.max_tries, self._clears)
        # A run that is made again has its old id and a new start. So has one that is only queued again.
        self._start = _digest(run.start_date.timestamp())
        self._stem = self._since_clear + self._start

    def latest(self) -> Job | None:
        if job := self._latest()[1]:
            return job
        job = self._before_new_start()
        return job if job and (not is_script(job.output) or self._has_our_request(job)) else None

    def job_or_next_keys(self) -> Job | list[str]:
        """The job that this try must follow, or else keys, of which it must use the first that is not cancelled.

        A task that is cleared after its process died looks like one that is retried. So a job is followed
        only if `changes` finds nothing: then a new job would publish the same.
        """
        number, job = self._latest()
        if earlier := self._of_earlier_try(number, job):
            if earlier.outcome_unknown or not (why := _why_stale(earlier, self._changes)):
                return earlier
            if not earlier.state.ended:
                earlier = self._end_stale(earlier, why)
            if self._may_publish(earlier):
                raise _in_doubt(earlier, why)
            number = self._latest()[0]
        # A deferred task that is cleared or deleted has no process to cancel its job.
        for abandoned in self._jobs(self._any_try):
            if abandoned.state.ended:
                continue
            if self._may_cancel(abandoned):
                self._client.wait(self._client.cancel(abandoned.id).id)
            elif self._has_our_request(abandoned):
                self._client.wait(abandoned.id)
        first = max(number, self._cleared_after()) + 1
        # Each earlier try may have been killed before it had a job, and have cancelled one key.
        keys = [self._key(each) for each in range(first, max(first, self._task.try_number) + 1)]
        # No earlier try has used this try's number, so a restore cannot have forgotten a job under it.
        return [NewKey(key) if key == self._key(self._task.try_number) else key for key in keys]

    def _end_stale(self, job: Job, why: str) -> Job:
        """A script that is cut short, and cannot be run again, would leave its tables half done."""
        if not self._may_cancel(job):
            raise _in_doubt(job, f"{why} Its run has another start, so it may be another Airflow's.")
        begun = is_script(job.output) and any(each.changed for each in self._client.statements(job.id))
        if self._operator.repeatable or not begun:
            self._client.cancel(job.id)
        return self._client.wait(job.id)

    def _may_cancel(self, job: Job) -> bool:
        """A script has no output to tell it from another Airflow's. But no other run has the same start."""
        return not is_script(job.output) or any(
            job.id == own.id
            for max_tries in range(self._task.max_tries, -1, -1)
            for own in self._jobs(self._any_try + _digest(max_tries, self._clears) + self._start)
        )

    def _has_our_request(self, job: Job) -> bool:
        with suppress(Refused):  # Only an equal request has its tables looked at.
            return "request" not in self._changes(job)
        return True

    def _of_earlier_try(self, number: int, job: Job | None) -> Job | None:
        """The job that may publish, or has, for this task since it was last known to be cleared."""
        may_be_cleared = number <= self._cleared_after()
        if job and self._may_publish(job) and not (may_be_cleared and job.state.ended and self._was_cleared(job)):
            return job
        if not job and (job := self._before_new_start()) and self._may_publish(job):
            # It may be of this start after all, if its submission arrived just now.
            if job.state is State.SUCCEEDED and not self._latest()[1]:
                raise _in_doubt(job, "Its run has a new start, so it is not known whether the run was made again.")
            return job
        return None

    def _may_publish(self, job: Job) -> bool:
        if job.outcome_unknown or job.state not in (State.FAILED, State.CANCELLED):
            return True
        return not self._operator.repeatable and stopped_halfway(self._client, job)

    def _key(self, number: int) -> str:
        """No key is the start of another."""
        return f"{self._stem}-{number}-job"

    def _before_new_start(self) -> Job | None:
        return next(self._jobs(self._since_clear), None) if self._task.try_number > 1 else None

    def _jobs(self, prefix: str) -> Iterator[Job]:
        """Another Airflow may have the same names and the same team, but not the same output."""
        jobs = self._client.jobs(team=self._team, key_prefix=prefix)
        return (job for job in jobs if self._has_our_output(job))

    def _has_our_output(self, job: Job) -> bool:
        if self._operator.output_url is None or not job.output:
            return self._operator.output_url is None and not job.output
        ours, its = _plain(str(self._operator.output_url)), _plain(job.output)
        # The second holds only for a relative path.
        if its == ours or its.endswith(f"/{ours}"):
            return True
        written = self._client._parameters_of(job.id).get(OUTPUT_AS_WRITTEN)
        # The history may have dropped an ended job's parameters. To pass over it could publish twice.
        return self._may_publish(job) if written is None else written == str(self._operator.output_url)

    def _latest(self) -> tuple[int, Job | None]:
        for number in range(self._task.try_number, 0, -1):
            if job := next(iter(self._client.jobs(team=self._team, key_prefix=self._key(number))), None):
                return number, job
        return 0, None

    def _cleared_after(self) -> int:
        """The tries before the last clear, which set `max_tries` to them plus `retries`."""
        tries: int = self._task.max_tries - (self._operator.retries or 0)
        return tries if 0 < tries < self._task.try_number else 0

    def _was_cleared(self, job: Job) -> bool:
        """Once `retries` has been lowered, a clear can leave `max_tries` as it was, and so look like a retry."""
        if self._task.try_number == self._cleared_after() + 1 and self._operator.do_xcom_push:
            # A try that succeeded left a result, which Airflow tells the next one to remove.
            return "return_value" in (self._task._ti_context_from_server.xcom_keys_to_clear or ())
        raise _in_doubt(job, "The task's retries have changed since, so it is not known whether the task was cleared.")


def _digest(*values: object) -> str:
    return hashlib.sha256(repr(values).encode()).hexdigest()[:24]


def _plain(output: str) -> str:
    """A job's status gives its output with the path made absolute and tidy."""
    return re.sub(r"^(s3[an]?:|file:|(\.\./)+)", "", posixpath.normpath(output.removeprefix("iceberg:")))


def is_script(output: str) -> bool:
    """Takes the output in a job's status."""
    return not output or output.startswith(ROWS)


def stopped_halfway(client: Client, job: Job) -> bool:
    """Whether it is a script that has ended early, and may have changed something. The history may not tell."""
    if not is_script(job.output) or job.state not in (State.FAILED, State.CANCELLED):
        return False
    statements = client.statements(job.id)
    return not statements or any(statement.changed for statement in statements)


def _why_stale(job: Job, changes: Callable[[Job], list[str]]) -> str:
    try:
        return " ".join(f"Its {part} has changed since." for part in changes(job))
    except Refused as refusal:
        return f"The same request would now be refused: {refusal}"


def _in_doubt(job: Job, why: str) -> AirflowFailException:
    return AirflowFailException(
        f"Job {job.id} of an earlier try is {job.state}. {why} "
        "Clear it to run a new job, or mark it successful to keep that one."
    )
