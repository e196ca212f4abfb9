"""A real Airflow runs DAGs on a real cluster."""

import os
import signal
import sqlite3
import subprocess
from collections.abc import Iterator
from contextlib import closing, suppress
from pathlib import Path

import httpx
import pytest
from conftest import Cluster, until
from tls_pool import free_ports

from daybreak import Job, State

DAGS = Path(__file__).parent / "dags"
SERVICES = ["api-server", "dag-processor", "scheduler", "triggerer"]


class Airflow:
    def __init__(self, cluster: Cluster) -> None:
        self.home = cluster.folder / "airflow"
        [port] = free_ports(1)
        self.url = f"http://127.0.0.1:{port}"
        self.environment = os.environ | {
            "AIRFLOW_HOME": str(self.home),
            "AIRFLOW__API__HOST": "127.0.0.1",
            "AIRFLOW__API__PORT": str(port),
            "AIRFLOW__API__BASE_URL": self.url,
            "AIRFLOW__API_AUTH__JWT_SECRET": "test-only-" * 8,
            "AIRFLOW__CORE__DAGS_ARE_PAUSED_AT_CREATION": "false",
            "AIRFLOW__CORE__DAGS_FOLDER": str(DAGS),
            "AIRFLOW__CORE__LOAD_EXAMPLES": "false",
            "AIRFLOW__CORE__PARALLELISM": "2",
            "AIRFLOW__CORE__SIMPLE_AUTH_MANAGER_ALL_ADMINS": "true",
            "DAYBREAK_CLUSTER": str(cluster.file),
            "SALES_FOLDER": str(cluster.folder),
        }
        self.services: list[subprocess.Popen[bytes]] = []

    def start(self) -> None:
        self.run("db", "migrate")
        for name in SERVICES:
            self.launch(name)
        until(lambda: "startup complete" in (self.home / "api-server.log").read_text())
        until(lambda: len(self.query("SELECT dag_id FROM serialized_dag")) == 3)

    def launch(self, name: str) -> None:
        options = ["--skip-serve-logs"] if name in ("scheduler", "triggerer") else []
        with (self.home / f"{name}.log").open("w") as log:
            self.services.append(
                subprocess.Popen(
                    ["airflow", name, *options], env=self.environment, stdout=log, stderr=log, start_new_session=True
                )
            )

    def stop(self) -> None:
        for service in self.services:
            with suppress(ProcessLookupError):
                os.killpg(service.pid, signal.SIGKILL)
            service.wait()

    def run(self, *arguments: str) -> None:
        subprocess.run(["airflow", *arguments], env=self.environment, check=True, stdout=subprocess.DEVNULL)

    def query(self, sql: str, *values: str) -> list[tuple[object, ...]]:
        with closing(sqlite3.connect(self.home / "airflow.db", timeout=60, isolation_level=None)) as database:
            return database.execute(sql, values).fetchall()

    def task(self, task_id: str, column: str) -> object:
        return self.query(f"SELECT {column} FROM task_instance WHERE task_id = ?", task_id)[0][0]

    def await_task(self, task_id: str, state: str, try_number: int = 1) -> None:
        sql = "SELECT state, try_number FROM task_instance WHERE task_id = ?"
        until(lambda: self.query(sql, task_id) == [(state, try_number)])

    def kill(self, name: str) -> None:
        os.killpg(self.services[SERVICES.index(name)].pid, signal.SIGKILL)

    def lose_machine_of(self, task_id: str, with_scheduler: bool = False) -> None:
        task = int(str(self.task(task_id, "pid")))
        supervisor = int(Path(f"/proc/{task}/stat").read_text().rpartition(")")[2].split()[1])
        if with_scheduler:
            self.kill("scheduler")
        for process in (supervisor, task):
            with suppress(ProcessLookupError):
                os.kill(process, signal.SIGKILL)

    def send(self, method: str, path: str, body: object) -> None:
        with httpx.Client(base_url=self.url, trust_env=False, timeout=60) as api:
            headers = {"Authorization": "Bearer " + api.get("/auth/token").json()["access_token"]}
            api.request(method, path, json=body, headers=headers).raise_for_status()

    def mark_failed(self, dag_id: str, task_id: str | None = None) -> None:
        """Mark the task, or else the whole run."""
        [(run_id,)] = self.query("SELECT run_id FROM dag_run WHERE dag_id = ?", dag_id)
        run = f"/api/v2/dags/{dag_id}/dagRuns/{run_id}"
        path, field = (f"{run}/taskInstances/{task_id}", "new_state") if task_id else (run, "state")
        self.send("PATCH", path, {field: "failed"})


@pytest.fixture
def airflow(cluster: Cluster) -> Iterator[Airflow]:
    airflow = Airflow(cluster)
    try:
        airflow.start()
        yield airflow
    finally:
        airflow.stop()


def jobs_of(cluster: Cluster, dag_id: str) -> list[Job]:
    return [job for job in cluster.client.jobs() if str(job.name).startswith(dag_id)][::-1]


def test_each_job_runs_once_through_a_killed_task_and_a_killed_leader(cluster: Cluster, airflow: Airflow) -> None:
    cluster.hold_work()
    airflow.run("dags", "trigger", "sales")
    [first] = until(lambda: jobs_of(cluster, "sales"))
    os.kill(int(str(airflow.task("clean", "pid"))), signal.SIGKILL)
    airflow.await_task("clean", "running", try_number=2)
    cluster.signal(cluster.leader(), signal.SIGKILL)
    cluster.release_work()

    airflow.await_task("broken", "failed")
    jobs = jobs_of(cluster, "sales")
    assert [(job.name, job.state) for job in jobs] == [
        ("sales.clean", State.SUCCEEDED),
        ("sales.total", State.SUCCEEDED),
        ("sales.best", State.SUCCEEDED),
        ("sales.broken", State.FAILED),
    ]
    assert jobs[0].id == first.id
    assert [airflow.task(task_id, "state") for task_id in ("clean", "total", "best")] == ["success"] * 3
    assert (cluster.folder / "best.csv").read_text() == "city,total\nOslo,12\n"


@pytest.mark.parametrize("with_scheduler", [False, True])
def test_a_task_that_is_cleared_after_its_machine_died_keeps_no_stale_job(
    cluster: Cluster, airflow: Airflow, with_scheduler: bool
) -> None:
    cluster.hold_work()
    airflow.run("dags", "trigger", "sales")
    [first] = until(lambda: jobs_of(cluster, "sales"))
    airflow.lose_machine_of("clean", with_scheduler)
    cluster.release_work()
    cluster.client.wait(first.id).check()
    cluster.sales.write_text("city,day,amount\nOslo,2026-01-02,70\n")

    clear = {"dry_run": False, "only_failed": False, "dag_run_id": airflow.task("clean", "run_id")}
    airflow.send("POST", "/api/v2/dags/sales/clearTaskInstances", clear)
    airflow.await_task("clean", "restarting")
    # Airflow would take minutes to miss these heartbeats.
    long_ago = "2020-01-01 00:00:00.000000"
    if with_scheduler:
        airflow.query("UPDATE job SET latest_heartbeat = ? WHERE job_type = 'SchedulerJob'", long_ago)
        airflow.launch("scheduler")
    else:
        airflow.query("UPDATE task_instance SET last_heartbeat_at = ?", long_ago)
    airflow.await_task("clean", "failed", try_number=2)
    [log] = airflow.home.glob("logs/**/task_id=clean/attempt=2.log")
    until(lambda: f"Job {first.id} of an earlier try is succeeded. Its input has changed" in log.read_text())
    assert len(jobs_of(cluster, "sales.clean")) == 1

    until(lambda: airflow.query("SELECT state FROM dag_run") == [("failed",)])
    airflow.send("POST", "/api/v2/dags/sales/clearTaskInstances", clear)
    airflow.await_task("clean", "success", try_number=3)
    assert [job.state for job in jobs_of(cluster, "sales.clean")] == [State.SUCCEEDED] * 2


@pytest.mark.parametrize("marked", ["clean", None], ids=["task", "run"])
def test_a_task_that_is_marked_failed_after_its_machine_died_loses_its_job(
    cluster: Cluster, airflow: Airflow, marked: str | None
) -> None:
    cluster.hold_work()
    airflow.run("dags", "trigger", "sales")
    [job] = until(lambda: jobs_of(cluster, "sales"))
    airflow.lose_machine_of("clean")
    airflow.mark_failed("sales", marked)
    cluster.release_work()
    assert cluster.client.wait(job.id).state is State.CANCELLED


def test_failing_a_run_cancels_the_jobs_of_its_running_and_deferred_tasks(cluster: Cluster, airflow: Airflow) -> None:
    cluster.hold_work()
    airflow.run("dags", "trigger", "doomed")
    airflow.await_task("deferred", "deferred")
    until(lambda: len(jobs_of(cluster, "doomed")) == 2)
    until(lambda: any("starting" in log.read_text() for log in airflow.home.glob("logs/**/*.trigger.*")))
    airflow.mark_failed("doomed")
    until(lambda: [job.state for job in jobs_of(cluster, "doomed")] == [State.CANCELLED] * 2)


def test_deferred_tasks_that_fail_while_no_triggerer_runs_lose_their_jobs(cluster: Cluster, airflow: Airflow) -> None:
    airflow.kill("triggerer")
    cluster.hold_work()
    airflow.run("dags", "trigger", "unwatched")

    def cancelled() -> set[str | None]:
        return {job.name for job in jobs_of(cluster, "unwatched") if job.state is State.CANCELLED}

    for task_id, state in {"marked": "deferred", "left": "deferred", "timed": "failed"}.items():
        airflow.await_task(task_id, state)
    assert cancelled() == {"unwatched.timed"}
    airflow.mark_failed("unwatched", "marked")
    assert cancelled() == {"unwatched.timed", "unwatched.marked"}
    airflow.mark_failed("unwatched")
    assert cancelled() == {"unwatched.timed", "unwatched.marked", "unwatched.left"}
