"""An Airflow 3 operator that runs one Daybreak job."""

import asyncio
import os
from collections.abc import AsyncIterator, Mapping, Sequence
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from typing import Any

from airflow.exceptions import AirflowException, AirflowFailException, TaskDeferralTimeout
from airflow.sdk import BaseOperator, Context
from airflow.sdk.execution_time.task_runner import RuntimeTaskInstance
from airflow.triggers.base import BaseTrigger, TriggerEvent
from asgiref.sync import sync_to_async

from .airflow_plugin import JOB_ENDED, JOB_XCOM
from .airflow_tries import OUTPUT_AS_WRITTEN, Tries, stopped_halfway
from .client import Client, Dialect, Parameter, WriteMode
from .model import DaybreakError, Job, JobFailed, Refused, Table, Unreachable

POLL_S = 5


class DaybreakOperator(BaseOperator):
    """Submits a job, and succeeds or fails as it does. The task's result is the job's id.

    A retry follows the job of the try before, if that job is still what the task asks for. Otherwise
    it starts a new one, but never after a job that may have published. Clearing the task starts a
    new job. Killing the task through Airflow cancels its job.

    A script has no `output_url`. One that fails after it has changed a table is not retried, unless it is
    `repeatable`: then a retry runs all of it again.

    The SQL is not a template, so that no value is ever pasted into it: use `parameters`.
    """

    template_fields: Sequence[str] = ("output_url", "tables", "parameters", "deadline", "after", "team")

    def __init__(
        self,
        *,
        sql: str,
        output_url: str | None = None,
        tables: Mapping[str, str | Table] | None = None,
        parameters: Mapping[str, Parameter] | None = None,
        team: str | None = None,
        deadline: datetime | str | None = None,
        after: Sequence[str] = (),
        overwrite: bool = False,
        mode: WriteMode | None = None,
        partition_by: Sequence[str] = (),
        dialect: Dialect | None = None,
        repeatable: bool = False,
        cluster_file: str | os.PathLike[str] | None = None,
        deferrable: bool = False,
        **kwargs: Any,
    ) -> None:
        super().__init__(**kwargs)
        self.sql = sql
        self.output_url = output_url
        self.tables = tables
        self.parameters = parameters
        self.team = team
        self.deadline = deadline
        self.after = after
        self.overwrite = overwrite
        self.mode = mode
        self.partition_by = partition_by
        self.dialect = dialect
        self.repeatable = repeatable
        self.cluster_file = None if cluster_file is None else os.fspath(cluster_file)
        self.deferrable = deferrable
        self._tries: Tries | None = None
        self._key: str | None = None
        self._job: Job | None = None
        self._killed = False

    def render_template(self, content: Any, *args: Any, **kwargs: Any) -> Any:
        """Airflow would render a `Table` in place or not at all, and it is frozen, as tasks may share it."""
        if isinstance(content, Table):
            return replace(content, **super().render_template(vars(content), *args, **kwargs))
        return super().render_template(content, *args, **kwargs)

    def execute(self, context: Context) -> str:
        client = Client.from_file(self.cluster_file)
        self._tries = self._tries_of(client, context)
        job = self._job = self._job_of_this_try(client, self._tries, context)
        self.log.info("Daybreak job %s is %s", job.id, job.state)
        if self._killed:
            self.on_kill()  # The kill came before there was a job.
        elif self.deferrable and not job.state.ended:
            trigger = JobEnded(job.id, self.cluster_file)
            self.defer(trigger=trigger, method_name="execute_complete", timeout=self._time_left(context))
        return self._result(client, job.id)

    def resume_execution(self, next_method: str, next_kwargs: dict[str, Any] | None, context: Context) -> Any:
        try:
            return super().resume_execution(next_method, next_kwargs, context)
        except TaskDeferralTimeout:
            # No triggerer may be running to do this. A trigger that has only failed leaves its job to the retry.
            self._tries = self._tries_of(Client.from_file(self.cluster_file), context)
            self.on_kill()
            raise

    def execute_complete(self, context: Context, event: Mapping[str, str]) -> str:
        return self._result(Client.from_file(self.cluster_file), event["job_id"])

    def on_kill(self) -> None:
        self._killed = True
        client, job = Client.from_file(self.cluster_file), self._job
        if not job and self._key:
            client._cancel_key(self._key, self.team)  # The submission may still be on its way.
        elif not job and self._tries:
            job = self._tries.latest()
        if job:
            client._send_cancel(job.id)

    def _result(self, client: Client, job_id: str) -> str:
        job = client.wait(job_id)
        if job.outcome_unknown or (not self.repeatable and stopped_halfway(client, job)):
            raise AirflowFailException(str(JobFailed(job)))  # Airflow does not retry this one.
        return job.check().id

    def _time_left(self, context: Context) -> timedelta | None:
        """Airflow applies `execution_timeout` only while a task has a process."""
        if not self.execution_timeout:
            return None
        began: datetime = context["ti"].start_date
        return max(began + self.execution_timeout - datetime.now(UTC), timedelta(seconds=1))

    def _tries_of(self, client: Client, context: Context) -> Tries:
        return Tries(client, self.team, context, lambda job: client.compare(job.id, self.sql, **self._request()))

    def _job_of_this_try(self, client: Client, tries: Tries, context: Context) -> Job:
        found = tries.job_or_next_keys()
        if isinstance(found, Job):
            self._tell_plugin(context, job_id=found.id)
            return found
        for key in found:
            self._key = key
            self._tell_plugin(context, key=str(key), team=self.team)
            if self._killed:
                raise AirflowException("The task was killed before it had a job.")
            try:
                return self._submit(client, key)
            except Refused as refusal:
                # An earlier try's submission, with other values in its templates, may have got in first.
                if client.find(key, team=self.team):
                    break
                if refusal.code == "KEY_IN_DOUBT":
                    raise AirflowFailException(str(refusal)) from refusal  # An earlier try may have run.
                if refusal.code != "CANCELLED" or key == found[-1]:
                    raise
        return self._job_of_this_try(client, tries, context)

    def _tell_plugin(self, context: Context, **job: str | None) -> None:
        try:
            context["ti"].xcom_push(JOB_XCOM, job | {"cluster_file": self.cluster_file})
        except Exception:
            self.log.warning("If this process dies, marking the task failed will not cancel its job.", exc_info=True)

    def _submit(self, client: Client, key: str) -> Job:
        return client.submit(
            self.sql,
            team=self.team,
            name=f"{self.dag_id}.{self.task_id}",
            key=key,
            deadline=datetime.fromisoformat(self.deadline) if isinstance(self.deadline, str) else self.deadline,
            overwrite=self.overwrite,
            **self._request(),
        )

    def _request(self) -> dict[str, Any]:
        return {
            "output": self.output_url,
            "tables": self.tables,
            "parameters": {**(self.parameters or {}), OUTPUT_AS_WRITTEN: str(self.output_url)},
            "after": self.after,
            "mode": self.mode,
            "partition_by": self.partition_by,
            "dialect": self.dialect,
        }


class JobEnded(BaseTrigger):
    """Fires when a job ends, and cancels the job if its task stops waiting for it."""

    def __init__(self, job_id: str, cluster_file: str | None) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self.job_id = job_id
        self.cluster_file = cluster_file

    def serialize(self) -> tuple[str, dict[str, Any]]:
        return JOB_ENDED, {"job_id": self.job_id, "cluster_file": self.cluster_file}

    async def run(self) -> AsyncIterator[TriggerEvent]:
        try:
            while not await asyncio.to_thread(self._has_ended):
                await asyncio.sleep(POLL_S)
        except asyncio.CancelledError:
            # Airflow repeats its cancellation every second, which must not cut this short.
            await asyncio.shield(self._cancel_if_abandoned())
            raise
        yield TriggerEvent({"job_id": self.job_id})  # type: ignore[no-untyped-call]

    async def _cancel_if_abandoned(self) -> None:
        """A triggerer that shuts down also cancels its triggers, and then another takes them over."""
        # Airflow's call must find its way back to this event loop, which only asgiref arranges.
        if not await sync_to_async(self._is_still_deferred)():
            await asyncio.to_thread(Client.from_file(self.cluster_file).cancel, self.job_id)

    def _has_ended(self) -> bool:
        """On any other error the task's own process takes over. If the trigger failed, its job would be cancelled."""
        try:
            return Client.from_file(self.cluster_file, patience_s=POLL_S).status(self.job_id).state.ended
        except Unreachable:
            return False
        except DaybreakError:
            return True

    def _is_still_deferred(self) -> bool:
        task: Any = self.task_instance
        states = RuntimeTaskInstance.get_task_states(
            dag_id=task.dag_id, task_ids=[task.task_id], run_ids=[task.run_id], map_index=task.map_index
        )
        return "deferred" in states.get(task.run_id, {}).values()
