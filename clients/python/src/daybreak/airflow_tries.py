"""Which job belongs to a try of an Airflow task."""

import hashlib
from typing import Any

from airflow.exceptions import AirflowFailException
from airflow.sdk import Context

from .client import Client
from .model import Job, State


class Tries:
    """The jobs of a task's tries since it was last cleared. Their keys are one stem and a rising number.

    A number is used again until it has a job. So a submission that is still on its way from a try
    that died cannot become a second job.
    """

    def __init__(self, client: Client, team: str | None, context: Context) -> None:
        self._client = client
        self._team = team
        self._operator: Any = context["task"]
        self._task: Any = context["ti"]
        task, run_began = self._task, context["dag_run"].start_date
        # A run that is made again has its old id and a new start. A retry changes none of these.
        identity = (task.dag_id, task.run_id, task.task_id, task.map_index, task.max_tries, run_began.timestamp())
        self._stem = hashlib.sha256(repr(identity).encode()).hexdigest()

    def latest(self) -> Job | None:
        return self._latest()[1]

    def job_or_next_key(self) -> Job | str:
        """The job that this try must follow, or else the key under which it must submit one."""
        number, job = self._latest()
        cleared_after = self._cleared_after()
        may_follow = job and (job.outcome_unknown or job.state not in (State.FAILED, State.CANCELLED))
        if job and may_follow and (number > cleared_after or not job.state.ended or not self._was_cleared(job)):
            return job
        return self._key(max(number, cleared_after) + 1)

    def _key(self, number: int) -> str:
        return f"{self._stem}-{number}"

    def _latest(self) -> tuple[int, Job | None]:
        for number in range(self._task.try_number, 0, -1):
            if job := self._client.find(self._key(number), team=self._team):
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
        raise AirflowFailException(
            f"Job {job.id} of an earlier try is {job.state}. The task's retries have changed since, so it is not "
            "known whether the task was cleared. Clear it to run a new job, or mark it successful to keep that one."
        )
