"""Cancels the job of a task that fails while it has no process to do so."""

import sys
from typing import Any

from airflow.listeners import hookimpl
from airflow.plugins_manager import AirflowPlugin
from sqlalchemy.orm import object_session

from .client import Client

JOB_ENDED = "daybreak.airflow.JobEnded"
JOB_XCOM = "daybreak_job"
PATIENCE_S = 5


class DaybreakPlugin(AirflowPlugin):
    name = "daybreak"
    listeners = [sys.modules[__name__]]


@hookimpl
def on_task_instance_failed(previous_state: Any, task_instance: Any) -> None:
    _cancel_if_abandoned(task_instance)
    # Only a task that is marked failed has no previous state. Its process may have died.
    if previous_state is None:
        _cancel_noted_job(task_instance)


@hookimpl
def on_dag_run_failed(dag_run: Any, msg: str) -> None:
    for task_instance in dag_run.task_instances:
        _cancel_if_abandoned(task_instance)
        # Only a run that is marked failed has no message. That skips a task which awaits its retry.
        if not msg and task_instance.try_number and task_instance.state in ("failed", "skipped"):
            # With no session, Airflow would close the one that its request is still using.
            _cancel_noted_job(task_instance, session=object_session(task_instance))


def _cancel_noted_job(task: Any, **options: Any) -> None:
    if job := task.xcom_pull(task.task_id, key=JOB_XCOM, map_indexes=task.map_index, **options):
        _cancel(job)


def _cancel_if_abandoned(task_instance: Any) -> None:
    """A triggerer does this only while one runs."""
    # A task's own process calls the listeners too, and what it passes has no trigger.
    trigger = getattr(task_instance, "trigger", None)
    if trigger and trigger.classpath == JOB_ENDED and task_instance.state != "deferred":
        _cancel(trigger.kwargs)


def _cancel(job: Any) -> None:
    client = Client.from_file(job["cluster_file"], patience_s=PATIENCE_S)
    if "job_id" in job:
        client._send_cancel(job["job_id"])
    else:
        client._cancel_key(job["key"], job["team"])
