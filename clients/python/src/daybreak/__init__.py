"""A client for Daybreak's HTTP API. The Airflow operator is in `daybreak.airflow`."""

from .client import Client
from .model import DaybreakError, Job, JobFailed, Pool, Refused, State, Statement, Table, Unreachable
from .rows import Rows

__all__ = [
    "Client",
    "DaybreakError",
    "Job",
    "JobFailed",
    "Pool",
    "Refused",
    "Rows",
    "State",
    "Statement",
    "Table",
    "Unreachable",
]
