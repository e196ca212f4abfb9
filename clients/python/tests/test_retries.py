"""What a try of an Airflow task submits, by what became of the tries before."""

import asyncio
from dataclasses import dataclass, field, replace
from datetime import UTC, datetime, timedelta
from types import SimpleNamespace
from typing import Any

import pytest
from airflow.exceptions import (
    AirflowFailException,
    AirflowTaskTimeout,
    TaskDeferralError,
    TaskDeferralTimeout,
    TaskDeferred,
)
from conftest import Cluster

from daybreak import Client, Job, JobFailed, Refused, State, Statement, Table
from daybreak.airflow import DaybreakOperator, JobEnded

BEGAN = datetime(2026, 1, 2, tzinfo=UTC)


@dataclass
class Pool:
    """Keeps keys as the cluster does. Each new job has `state` and `code`."""

    state: State = State.SUCCEEDED
    code: str | None = None
    real_output: str | None = None
    by_key: dict[str, Job] = field(default_factory=dict)
    parameters: dict[str, object] = field(default_factory=dict)
    cancelled: list[str] = field(default_factory=list)
    changed: dict[str, list[str]] = field(default_factory=dict)
    cancelled_keys: set[str] = field(default_factory=set)
    half_done: set[str] = field(default_factory=set)
    awaited: list[str] = field(default_factory=list)

    def submit(self, _sql: str, *, key: str, parameters: object, output: str | None, **_: object) -> Job:
        if key in self.cancelled_keys and key not in self.by_key:
            raise Refused("CANCELLED", "Its key was cancelled before it had a job.")
        if self.parameters.setdefault(key, parameters) != parameters:
            raise Refused("INVALID_ARGUMENT", "This key belongs to another job.")
        output = self.real_output or output or ""
        new = Job(f"j{len(self.by_key) + 1}", None, "default", self.state, "A reason.", self.code, output, 1.0, None)
        return self.by_key.setdefault(key, new)

    def find(self, key: str, **_: object) -> Job | None:
        return self.by_key.get(key)

    def jobs(self, *, key_prefix: str, **_: object) -> list[Job]:
        return [job for key, job in reversed(self.by_key.items()) if key.startswith(key_prefix)]

    def _parameters_of(self, job_id: str) -> object:
        return next(self.parameters[key] for key, job in self.by_key.items() if job.id == job_id)

    def compare(self, job_id: str, _sql: str, *, parameters: object, **_: object) -> list[str]:
        return ["request"] if self._parameters_of(job_id) != parameters else self.changed.get(job_id, [])

    def hide_jobs_until_a_submission(self) -> None:
        def submit(sql: str, **options: Any) -> Job:
            del self.jobs, self.submit
            return self.submit(sql, **options)

        vars(self).update(jobs=lambda **_: [], submit=submit)

    def statements(self, job_id: str) -> list[Statement]:
        return [Statement(1, 1, "", None, job_id in self.half_done)]

    def _cancel_key(self, key: str, _team: str | None) -> None:
        self.cancelled_keys.add(key)
        if key in self.by_key:
            self.cancel(self.by_key[key].id)

    def wait(self, job_id: str) -> Job:
        self.awaited.append(job_id)
        return next(job for job in self.by_key.values() if job.id == job_id)

    def _send_cancel(self, job_id: str) -> Job:
        return self.cancel(job_id)

    def cancel(self, job_id: str) -> Job:
        self.cancelled.append(job_id)
        for key, job in self.by_key.items():
            if job.id == job_id and not job.state.ended:
                too_late = job.state is State.COMMITTING
                self.by_key[key] = replace(job, state=State.SUCCEEDED if too_late else State.CANCELLED)
        return self.wait(job_id)


@pytest.fixture
def pool(monkeypatch: pytest.MonkeyPatch) -> Pool:
    pool = Pool()
    monkeypatch.setattr(Client, "from_file", lambda _, **__: pool)
    return pool


def a_try(
    number: int, max_tries: int = 3, run_began: datetime = BEGAN, after_success: bool = False, **options: Any
) -> tuple[DaybreakOperator, Any]:
    options.setdefault("retries", 3)
    options.setdefault("output_url", "out.csv")
    options.setdefault("sql", "SELECT 1")
    operator = DaybreakOperator(task_id="t", **options)
    task = SimpleNamespace(dag_id="d", run_id="r", task_id="t", map_index=-1, max_tries=max_tries, try_number=number)
    task.start_date = datetime.now(UTC)
    task._ti_context_from_server = SimpleNamespace(xcom_keys_to_clear=["return_value"] * after_success)
    return operator, {"ti": task, "task": operator, "dag_run": SimpleNamespace(start_date=run_began, clear_number=0)}


def run(number: int, **options: Any) -> str:
    operator, context = a_try(number, **options)
    return operator.execute(context)


def fails_naming(job: str, number: int, **options: Any) -> None:
    with pytest.raises(AirflowFailException, match=f"Job {job} of an earlier try"):
        run(number, **options)


@pytest.mark.parametrize(
    ("code", "raised", "jobs"), [("OUTCOME_UNKNOWN", AirflowFailException, 1), ("BAD_DATA", JobFailed, 2)]
)
def test_only_a_job_that_surely_published_nothing_is_run_again(
    pool: Pool, code: str, raised: type[Exception], jobs: int
) -> None:
    pool.state, pool.code = State.FAILED, code
    for number in (1, 2):
        with pytest.raises(raised):
            run(number)
    assert len(pool.by_key) == jobs


def test_a_retry_with_other_parameters_runs_a_new_job_unless_the_old_has_published(pool: Pool) -> None:
    pool.state = State.FAILED
    with pytest.raises(JobFailed):
        run(1, parameters={"try": 1})
    pool.state = State.SUCCEEDED
    assert run(2, parameters={"try": 2}) == "j2"
    fails_naming("j2", 3, parameters={"try": 3})
    assert len(pool.by_key) == 2


def test_a_submission_that_arrives_after_its_try_died_is_the_only_job(pool: Pool) -> None:
    run(1, parameters={"try": 1})
    pool.hide_jobs_until_a_submission()
    fails_naming("j1", 2, parameters={"try": 2})
    assert len(pool.by_key) == 1


def test_a_run_that_is_made_again_runs_a_new_job(pool: Pool) -> None:
    assert [run(1), run(1, run_began=BEGAN + timedelta(hours=1))] == ["j1", "j2"]


def defer(number: int, **options: Any) -> None:
    with pytest.raises(TaskDeferred):
        run(number, deferrable=True, **options)


def test_a_retry_in_a_run_that_was_queued_again_runs_no_second_job(pool: Pool) -> None:
    later = BEGAN + timedelta(hours=1)
    pool.state = State.RUNNING
    defer(1)
    defer(2, run_began=later)
    [key] = pool.by_key
    pool.by_key[key] = replace(pool.by_key[key], state=State.SUCCEEDED)
    with pytest.raises(AirflowFailException, match="mark it successful"):
        run(3, run_began=later)
    assert (len(pool.by_key), pool.cancelled) == (1, [])


@pytest.mark.parametrize("given", ["iceberg:/lake//t/", "iceberg:./t", "iceberg:/lake/x/../t", "iceberg:/link"])
def test_a_job_is_found_however_the_pool_names_its_output(pool: Pool, given: str) -> None:
    pool.state, pool.real_output = State.RUNNING, "iceberg:/lake/t"
    defer(1, output_url=given)
    defer(2, output_url=given, run_began=BEGAN + timedelta(hours=1))
    assert (len(pool.by_key), pool.cancelled) == (1, [])
    defer(3, output_url=given, max_tries=5)
    assert (len(pool.by_key), pool.cancelled) == (2, ["j1"])


@pytest.mark.parametrize("given", ["iceberg:/lake//t/", "iceberg:./t", "iceberg:/lake/x/../t", "iceberg:../lake/t"])
def test_a_job_is_found_however_its_output_was_spelt(pool: Pool, given: str) -> None:
    pool.state = State.RUNNING
    defer(1, output_url="iceberg:/lake/t")
    defer(2, output_url=given, run_began=BEGAN + timedelta(hours=1))
    assert [job.state for job in pool.by_key.values()] == [State.CANCELLED, State.RUNNING]


def test_a_job_behind_a_link_is_not_run_again_once_its_parameters_are_dropped(pool: Pool) -> None:
    pool.real_output = "iceberg:/lake/t"
    run(1, output_url="iceberg:/link")
    pool.parameters = {key: {} for key in pool.parameters}
    with pytest.raises(AirflowFailException, match="mark it successful"):
        run(2, output_url="iceberg:/link", run_began=BEGAN + timedelta(hours=1))
    assert len(pool.by_key) == 1


def test_a_late_submission_is_the_only_job_though_the_output_is_rendered_anew(pool: Pool) -> None:
    run(1, output_url="try-1.csv")
    pool.hide_jobs_until_a_submission()
    fails_naming("j1", 2, output_url="try-2.csv")
    assert len(pool.by_key) == 1


def test_a_retry_whose_output_is_rendered_anew_runs_no_second_job(pool: Pool) -> None:
    run(1, output_url="try-1.csv")
    fails_naming("j1", 2, output_url="try-2.csv")
    assert len(pool.by_key) == 1


def test_a_cleared_task_cancels_its_old_job_and_no_other(pool: Pool) -> None:
    pool.state = State.RUNNING
    defer(1)
    defer(1, run_began=BEGAN + timedelta(hours=1), output_url="another-airflows.csv")
    assert pool.cancelled == []
    defer(2, max_tries=4)
    assert (len(pool.by_key), pool.cancelled) == (3, ["j1"])


@pytest.mark.parametrize("other", ["/lake/t_staging", "/lake/t/staging", "/staging/lake/t", "/lake/T"])
def test_a_job_for_a_like_output_is_another_airflows(pool: Pool, other: str) -> None:
    pool.state = State.RUNNING
    defer(1, output_url=f"iceberg:{other}")
    defer(2, output_url="iceberg:/lake/t", run_began=BEGAN + timedelta(hours=1))
    assert (len(pool.by_key), pool.cancelled) == (2, [])


def test_a_task_that_is_tested_runs_a_job_of_its_own(pool: Pool, monkeypatch: pytest.MonkeyPatch) -> None:
    pool.state = State.RUNNING
    defer(1)
    pool.state = State.SUCCEEDED
    monkeypatch.setattr("sys.argv", ["airflow", "tasks", "test", "d", "t"])
    assert ([run(1), run(1)], pool.cancelled) == (["j2", "j3"], [])


@pytest.mark.parametrize(("retries", "max_tries"), [(3, 4), (2, 3)])
def test_a_clear_in_a_running_dag_run_runs_a_new_job(pool: Pool, retries: int, max_tries: int) -> None:
    assert run(1) == "j1"
    assert run(2, retries=retries, max_tries=max_tries, after_success=True) == "j2"
    assert run(3, retries=retries, max_tries=max_tries) == "j2"


@pytest.mark.parametrize("retries", [0, 1, 2, 4])
def test_a_retry_follows_its_job_although_retries_has_changed(pool: Pool, retries: int) -> None:
    assert [run(1), run(2, retries=retries)] == ["j1", "j1"]


def test_a_try_that_cannot_tell_a_clear_from_a_retry_says_so(pool: Pool) -> None:
    run(1)
    with pytest.raises(AirflowFailException, match="Clear it to run a new job"):
        run(3, retries=2)
    assert len(pool.by_key) == 1


@pytest.mark.parametrize("arrived", [False, True])
def test_a_timeout_during_the_submission_cancels_its_job_and_starts_none(pool: Pool, arrived: bool) -> None:
    submit, keys = pool.submit, set()
    pool.state = State.RUNNING

    def interrupted(sql: str, **options: Any) -> Job:
        pool.submit = submit  # type: ignore[method-assign]
        keys.add(options["key"])
        if arrived:
            submit(sql, **options)
        raise AirflowTaskTimeout

    pool.submit = interrupted  # type: ignore[assignment, method-assign]
    operator, context = a_try(1)
    with pytest.raises(AirflowTaskTimeout):
        operator.execute(context)
    operator.on_kill()
    assert [job.state for job in pool.by_key.values()] == [State.CANCELLED] * arrived
    assert pool.cancelled_keys == keys

    pool.state = State.SUCCEEDED
    assert run(2) == run(3) == f"j{1 + arrived}"


def test_a_deferred_task_keeps_its_timeout_and_cancels_its_job_at_it(pool: Pool) -> None:
    pool.state = State.RUNNING
    with pytest.raises(TaskDeferred) as deferral:
        run(1, deferrable=True, execution_timeout=timedelta(days=1))
    assert deferral.value.timeout
    assert timedelta(hours=23) < deferral.value.timeout <= timedelta(days=1)

    operator, context = a_try(1)
    with pytest.raises(TaskDeferralTimeout):
        operator.resume_execution("__fail__", {"error": "Trigger timeout"}, context)
    assert pool.cancelled == ["j1"]


def test_a_trigger_that_fails_leaves_its_job_to_the_retry(pool: Pool) -> None:
    pool.state = State.RUNNING
    defer(1)
    operator, context = a_try(1)
    with pytest.raises(TaskDeferralError):
        operator.resume_execution("__fail__", {"error": "Trigger failure"}, context)
    defer(2)
    assert (len(pool.by_key), pool.cancelled) == (1, [])


def test_a_table_is_rendered_as_a_copy() -> None:
    shared = Table("s3://lake/sales/{{ ds }}", columns={"city": "VARCHAR"}, options={"header": False})
    operator, _ = a_try(1, tables={"sales": shared})
    operator.render_template_fields({"ds": "2026-01-02"})
    assert operator.tables == {"sales": replace(shared, path="s3://lake/sales/2026-01-02")}
    assert shared.path == "s3://lake/sales/{{ ds }}"


@pytest.mark.parametrize("changed", ["input", "output"])
def test_an_unseen_clear_names_a_stale_job_and_the_next_clear_runs_a_new_one(pool: Pool, changed: str) -> None:
    run(1)
    pool.changed["j1"] = [changed]
    fails_naming("j1", 2)
    assert run(3, max_tries=5) == "j2"


def test_a_stale_job_that_is_running_is_replaced_once(pool: Pool) -> None:
    pool.state = State.RUNNING
    defer(1)
    pool.changed["j1"] = ["input"]
    defer(2)
    defer(3)
    assert [job.state for job in pool.by_key.values()] == [State.CANCELLED, State.RUNNING]


def test_a_stale_job_that_publishes_before_its_cancel_is_not_replaced(pool: Pool) -> None:
    pool.state = State.COMMITTING
    defer(1)
    pool.changed["j1"] = ["input"]
    fails_naming("j1", 2)
    assert len(pool.by_key) == 1


def test_a_script_is_run_again_only_if_it_changed_nothing_or_is_repeatable(cluster: Cluster) -> None:
    client = cluster.client
    script = """INSERT INTO lake.tries VALUES (1); SELECT assert_true(count(*) > 1) FROM lake.tries"""
    task = {"sql": script, "output_url": None, "dialect": "spark", "cluster_file": str(cluster.file)}
    with pytest.raises(JobFailed, match="Statement 1 of 2 failed"):
        run(1, **task)
    client.wait(client.submit("CREATE TABLE lake.tries (n INT)", dialect="spark").id).check()
    for number in 2, 3:
        with pytest.raises(AirflowFailException, match="Statement 2 of 2 failed"):
            run(number, **task)
    assert list(client.query("SELECT n FROM lake.tries")) == [(1,)]
    assert run(4, repeatable=True, **task) == run(5, **task)
    assert list(client.query("SELECT n FROM lake.tries")) == [(1,), (1,)]


LATER = BEGAN + timedelta(hours=1)


def test_another_airflows_script_is_never_cancelled(pool: Pool) -> None:
    pool.state = State.RUNNING
    defer(1, output_url=None, parameters={"target": "prod"})
    with pytest.raises(AirflowFailException, match="another Airflow's"):
        run(2, output_url=None, parameters={"target": "staging"}, run_began=LATER)
    operator, context = a_try(2, output_url=None, parameters={"target": "staging"}, run_began=LATER)
    with pytest.raises(TaskDeferralTimeout):
        operator.resume_execution("__fail__", {"error": "Trigger timeout"}, context)
    defer(1, output_url=None, parameters={"target": "staging"}, run_began=LATER)
    assert (len(pool.by_key), pool.cancelled, pool.awaited) == (2, [], [])

    defer(1, output_url=None, parameters={"target": "prod"}, run_began=LATER + timedelta(hours=1))
    assert (len(pool.by_key), pool.cancelled, pool.awaited) == (3, [], ["j1"])


def test_a_cleared_task_cancels_its_own_script_whatever_has_changed(pool: Pool) -> None:
    pool.state = State.RUNNING
    defer(1, output_url=None, parameters={"day": 1})
    defer(2, output_url=None, parameters={"day": 2}, max_tries=4)
    assert (len(pool.by_key), pool.cancelled) == (2, ["j1"])


@pytest.mark.parametrize(("half_done", "repeatable"), [(False, False), (True, True), (True, False)])
def test_a_stale_script_is_cut_short_only_if_it_can_be_replaced(pool: Pool, half_done: bool, repeatable: bool) -> None:
    pool.state = State.RUNNING
    defer(1, output_url=None, repeatable=repeatable)
    pool.changed["j1"], pool.half_done = ["input"], {"j1"} if half_done else set()
    if half_done and not repeatable:
        fails_naming("j1", 2, output_url=None)
        assert (len(pool.by_key), pool.cancelled, pool.awaited) == (1, [], ["j1"])
    else:
        defer(2, output_url=None, repeatable=repeatable)
        assert (len(pool.by_key), pool.cancelled) == (2, ["j1"])


def test_a_trigger_that_is_refused_hands_its_job_back_to_the_task(pool: Pool) -> None:
    def status(_job_id: str) -> Job:
        raise Refused("INTERNAL_ERROR", "A fault in the coordinator.")

    async def event() -> Any:
        return await anext(JobEnded("j1", None).run())

    vars(pool)["status"] = status
    assert asyncio.run(event()).payload == {"job_id": "j1"}
