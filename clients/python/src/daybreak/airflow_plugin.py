"""Acts on what Airflow does to a task that has no process: a deferred one that fails, or a dead one that is cleared."""

import sys
from typing import Any

from airflow.listeners import hookimpl
from airflow.plugins_manager import AirflowPlugin
from sqlalchemy import inspect

from .client import Client

JOB_ENDED = "daybreak.airflow.JobEnded"
PATIENCE_S = 5
TEMPLATE_FIELDS = ("output_url", "tables", "parameters", "deadline", "after", "team")


class DaybreakPlugin(AirflowPlugin):
    name = "daybreak"
    listeners = [sys.modules[__name__]]


@hookimpl
def on_task_instance_failed(task_instance: Any) -> None:
    _finish_clear(task_instance)
    _cancel_if_abandoned(task_instance)


@hookimpl
def on_dag_run_failed(dag_run: Any) -> None:
    for task_instance in dag_run.task_instances:
        _cancel_if_abandoned(task_instance)


def _finish_clear(task_instance: Any) -> None:
    """A try knows of a clear by `max_tries`. For a running task, Airflow raises that only if its process ends well."""
    # Only the scheduler passes a row, whose state it has just changed and is about to save.
    row = inspect(task_instance, raiseerr=False)
    if row is None or task_instance.state != "up_for_retry" or "restarting" not in row.attrs.state.history.deleted:
        return
    # The scheduler has only a description of the operator, and a subclass has another name.
    task = getattr(task_instance, "task", None)
    if task and set(TEMPLATE_FIELDS) <= set(task.template_fields):
        task_instance.max_tries = task_instance.try_number + (task.retries or 0)


def _cancel_if_abandoned(task_instance: Any) -> None:
    """A triggerer does this only while one runs."""
    # A task's own process calls the listeners too, and what it passes has no trigger.
    trigger = getattr(task_instance, "trigger", None)
    if trigger and trigger.classpath == JOB_ENDED and task_instance.state != "deferred":
        Client.from_file(trigger.kwargs["cluster_file"], patience_s=PATIENCE_S).cancel(trigger.kwargs["job_id"])
