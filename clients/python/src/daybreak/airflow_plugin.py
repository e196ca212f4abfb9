"""Cancels the job of a deferred task that fails, which has no process to do so."""

import sys
from typing import Any

from airflow.listeners import hookimpl
from airflow.plugins_manager import AirflowPlugin

from .client import Client

JOB_ENDED = "daybreak.airflow.JobEnded"
PATIENCE_S = 5


class DaybreakPlugin(AirflowPlugin):
    name = "daybreak"
    listeners = [sys.modules[__name__]]


@hookimpl
def on_task_instance_failed(task_instance: Any) -> None:
    _cancel_if_abandoned(task_instance)


@hookimpl
def on_dag_run_failed(dag_run: Any) -> None:
    for task_instance in dag_run.task_instances:
        _cancel_if_abandoned(task_instance)


def _cancel_if_abandoned(task_instance: Any) -> None:
    """A triggerer does this only while one runs."""
    # A task's own process calls the listeners too, and what it passes has no trigger.
    trigger = getattr(task_instance, "trigger", None)
    if trigger and trigger.classpath == JOB_ENDED and task_instance.state != "deferred":
        Client.from_file(trigger.kwargs["cluster_file"], patience_s=PATIENCE_S).cancel(trigger.kwargs["job_id"])
