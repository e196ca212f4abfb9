"""Whether the night page tells the truth about jobs that have run before. Deadlines follow from measured times."""

import os
import shutil
import subprocess
import sys
import uuid
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from browsing import Tab
from conftest import DAYBREAK, until
from test_ui import AMBER, ENDLESS, Night, browser, night, pool, seconds_between, soon, tab, used
from tls_pool import SLOTS, WORKERS

__all__ = ["browser", "night", "pool", "tab"]

# Each row takes the square of its size, which no planner can see.
COSTLY = "SELECT sum(levenshtein(repeat('a', size), repeat('b', size + id % 2))) AS n FROM t"
FILES = 24
POOL_SLOTS = SLOTS * len(WORKERS)


def table(night: Night, sizes: Sequence[int]) -> Path:
    """A file for each size, large enough to be a split of its own, with a hundred rows of that size."""
    folder = night.pool.folder / str(uuid.uuid4())
    folder.mkdir()
    ids = pa.array(range(400_000))
    for number, size in enumerate(sizes):
        column = pa.concat_arrays([pa.repeat(size, 100), pa.repeat(0, len(ids) - 100)])
        pq.write_table(pa.table({"id": ids, "size": column}), folder / f"{number}.parquet")
    return folder


def table_by_day(night: Night, old_files: int) -> Path:
    """Its partition `large` is 16 times `usual`."""
    days = night.pool.folder / str(uuid.uuid4())
    [file] = table(night, [1500]).iterdir()
    for day, files in {"old": old_files, "usual": 1, "large": 16}.items():
        (days / f"day={day}").mkdir(parents=True)
        for number in range(files):
            shutil.copy(file, days / f"day={day}" / f"{number}.parquet")
    return days


def submit(night: Night, name: str, source: Path, **options: Any) -> str:
    output = night.pool.folder / "out" / f"{uuid.uuid4()}.csv"
    return night.client.submit(COSTLY, tables={"t": source}, output=output, name=name, **options).id


def slot_seconds(night: Night, name: str, source: Path) -> float:
    return used(night.job(night.client.wait(submit(night, name, source)).check().id))


def outlook(night: Night) -> Any:
    return night.pool.api(f"/v1/outlook?since={night.since}")


def test_jobs_that_each_fit_alone_are_late_together(night: Night, tab: Tab) -> None:
    small, large = table(night, [900] * FILES), table(night, [2000] * FILES)
    large_s = slot_seconds(night, "large", large) / POOL_SLOTS
    chain_s = 5 * slot_seconds(night, "small", small) / POOL_SLOTS
    due = soon(seconds=max(chain_s, large_s) + min(chain_s, large_s) / 2)
    chain = [submit(night, "small", small)]
    for _ in range(4):
        chain.append(submit(night, "small", small, after=chain[-1:], deadline=due))
    submit(night, "large", large, deadline=due)

    assert tab.verdict("Will be late") == AMBER
    assert int(tab.fact("Workers needed")) > len(WORKERS)


def test_one_long_task_is_late_on_any_pool_and_its_page_says_why(night: Night, tab: Tab) -> None:
    skewed = table(night, [6000] + [0] * (FILES - 1))
    first = night.client.wait(submit(night, "skewed", skewed)).check().id
    longest_s = max(stage["max_task_s"] for stage in night.pool.api(f"/v1/jobs/{first}/detail")["profile"]["stages"])
    submit(night, "skewed", skewed, deadline=soon(seconds=longest_s * 0.7))

    said = outlook(night)
    assert (said["totals"]["at_risk"], said["needed"]["jobs_beyond_help"]) == (1, 1)
    tab.sees("More would not help 1 late job")
    tab.open(f"#/job/{first}")
    tab.sees("One task of stage", "so more workers would not have helped")
    assert "One task of stage" in night.pool.command("status", first)


def test_an_ended_job_says_that_it_waited_for_a_slot(night: Night, tab: Tab) -> None:
    for worker in WORKERS:
        night.pool.api(f"/v1/nodes/{worker}/drain", "PUT", {})
    job = night.submit("patient")
    until(lambda: night.pool.api(f"/v1/jobs/{job}/detail")["time"]["slot_wait_s"] > 2)
    for worker in WORKERS:
        night.pool.api(f"/v1/nodes/{worker}/drain", "DELETE")
    tab.open(f"#/job/{job}")
    tab.sees("patient: succeeded", "s for a free slot.")


def test_a_worker_that_stays_draining_names_the_job_that_holds_it(night: Night, tab: Tab) -> None:
    job = night.submit("holder", ENDLESS)
    until(lambda: used(night.job(job)) > 1)
    busy = until(lambda: next((worker for worker in WORKERS if night.pool.node(worker)["slots_in_use"]), None))
    night.pool.api(f"/v1/nodes/{busy}/drain", "PUT", {})
    try:
        tab.follow("Pool")
        tab.sees(f"It is running a task of job {job}.")
    finally:
        night.pool.api(f"/v1/nodes/{busy}/drain", "DELETE")


def test_a_waiting_job_is_forecast_by_the_input_that_is_already_there(night: Night, tab: Tab) -> None:
    usual, grown = table(night, [4000]), table(night, [4000] * 39)
    due = soon(seconds=slot_seconds(night, "first", usual) + 6 * slot_seconds(night, "grows", usual))
    before = submit(night, "first", usual)
    larger = submit(night, "grows", grown, after=[before], deadline=due)

    job = until(lambda: (job := night.job(larger))["deadline_state"] == "at_risk" and job)
    assert job["state"] == "waiting"
    assert tab.verdict("Will be late: 1 job.") == AMBER


def test_a_large_partition_makes_late_whatever_will_read_it(night: Night, tab: Tab) -> None:
    days = table_by_day(night, old_files=100)
    query = f"{COSTLY} WHERE day = $day"

    def run(name: str, day: str, **options: Any) -> str:
        sql = query if "query" in name else f"SELECT max(id) FROM t WHERE day = 'usual'; {query}"
        output = night.pool.folder / "out" / f"{uuid.uuid4()}.csv" if "query" in name else None
        given: dict[str, Any] = {"tables": {"t": days}, "parameters": {"day": day}, "team": "daily"}
        return night.client.submit(sql, output=output, name=name, **given, **options).id

    usual = {name: night.client.wait(run(name, "usual")).check().id for name in ("query", "script")}
    held = night.submit("held", ENDLESS)
    waiting = {
        (name, day): run(name, day, after=[held], deadline=soon(hours=1))
        for name in usual
        for day in ("usual", "large")
    }

    def last_to_end() -> set[str]:
        ends = {job: night.job(each)["forecast"] for job, each in waiting.items()}
        return {day for _, day in sorted(ends, key=ends.__getitem__)[2:]} if all(ends.values()) else set()

    until(lambda: last_to_end() == {"large"})
    night.cancel_all()

    large = night.client.wait(run("script", "large")).check().id
    tab.open(f"#/job/{large}")
    tab.sees("Its input is 8.5 times the usual.")
    assert [row["Submitted"] == "This run" for row in tab.rows("Beside its earlier runs")] == [True, False]
    tab.photograph("earlier-runs")
    shares = outlook(night)["team_slot_s"]
    assert shares["daily"] == pytest.approx(sum(used(night.job(job)) for job in [large, *usual.values()]))
    assert "daily" not in night.pool.api(f"/v1/outlook?since={night.pool.api('/v1/pool')['now']}")["team_slot_s"]


def test_a_filter_beside_a_table_that_is_yet_to_be_made_is_measured_or_unknown(night: Night) -> None:
    days = table_by_day(night, old_files=20)
    file = days / "day=usual" / "0.parquet"
    costly = f"{COSTLY}, (SELECT id AS own FROM other) AS o"
    queries = {
        "plain": f"{costly} WHERE t.day = $day AND own = 0",
        "nested": f"{costly.replace(' t,', ' (FROM t) AS t,')} WHERE t.day = $day AND own = 0",
    }

    def run(name: str, day: str, other: Path, **options: Any) -> str:
        given: dict[str, Any] = {"tables": {"t": days, "other": other}, "parameters": {"day": day}, "name": name}
        return night.client.submit(
            queries[name], output=days.parent / f"{uuid.uuid4()}.csv", team="daily", **given, **options
        ).id

    for name in queries:
        night.client.wait(run(name, "usual", file)).check()
    later: dict[str, Any] = {"after": [night.submit("held", ENDLESS)], "deadline": soon(hours=1)}
    missing = days.parent / "missing.parquet"
    nested, large, usual = (
        run(*job, missing, **later) for job in [("nested", "usual"), ("plain", "large"), ("plain", "usual")]
    )

    until(lambda: all(ends := [night.job(job)["forecast"] for job in (usual, large)]) and ends[0] < ends[1])
    assert night.job(nested)["forecast"] is None


def test_a_script_has_no_forecast_while_its_filter_awaits_a_variable(night: Night, tab: Tab) -> None:
    days = table_by_day(night, old_files=20)
    declare = "DECLARE VARIABLE d = 'usual'; DECLARE VARIABLE e = 'usual';"
    look_up = "SET VAR d = (SELECT max(day) FROM t WHERE day = '${day}' AND id = 0);"
    view = "CREATE TEMPORARY VIEW tonight AS SELECT * FROM t WHERE day = d;"
    of_view = COSTLY.replace("FROM t", "FROM tonight")
    awaiting = {
        "with no default": f"DECLARE VARIABLE d STRING; {look_up} {COSTLY} WHERE day = d",
        "with a default": f"{declare} {look_up} {COSTLY} WHERE day = d",
        "copied": f"{declare} {look_up} SET VAR e = d; {COSTLY} WHERE day = e",
        "in a later view": f"{declare} {look_up} {view} {of_view}",
        "in an earlier view": f"{declare} {view} {look_up} {of_view}",
    }
    measurable = {
        "constant": f"{declare} SET VAR d = '${{day}}'; {COSTLY} WHERE day = d",
        "unrelated": f"{declare} {look_up} {COSTLY} WHERE day = '${{day}}'",
    }

    def run(name: str, day: str, **options: Any) -> str:
        given: dict[str, Any] = {"tables": {"t": days}, "parameters": {"day": day}, "dialect": "spark"}
        return night.client.submit((awaiting | measurable)[name], name=name, team="daily", **given, **options).id

    for name in awaiting | measurable:
        night.client.wait(run(name, "usual")).check()
    later: dict[str, Any] = {"after": [night.submit("held", ENDLESS)], "deadline": soon(hours=1)}
    jobs = {name: run(name, "large", **later) for name in awaiting | measurable}

    def forecast() -> set[str]:
        return {name for name, job in jobs.items() if night.job(job)["forecast"]}

    for _ in ("this leader", "the next"):
        until(lambda: forecast() >= set(measurable))
        tab.refreshes()
        assert forecast() == set(measurable)
        assert tab.verdict() == AMBER
        night.pool.kill(night.pool.leader())
        night.pool.start()


def test_a_job_that_will_run_for_days_is_a_warning_without_a_deadline(night: Night, tab: Tab) -> None:
    night.submit("cross join", ENDLESS)
    assert tab.verdict("Will not end within 12 hours: 1 job.") == AMBER


def test_the_example_autoscaler_grows_for_a_deadline_and_shrinks_again(night: Night) -> None:
    pool = night.pool
    pool.kill(*WORKERS[1:])
    until(lambda: night.client.pool().workers == 1)
    source = table(night, [1000] * FILES)
    took_s = slot_seconds(night, "scaled", source) / SLOTS
    worker = [DAYBREAK, "worker", "--host=127.0.0.1", f"--config={pool.config}", "--name={name}"]
    example = Path(__file__).parents[1] / "examples" / "autoscale.py"
    command = [sys.executable, example, 2, *worker, f"--dir={pool.folder}/{{name}}"]
    environment = os.environ | {"DAYBREAK_CLUSTER": str(pool.file), "AWS_EC2_METADATA_DISABLED": "true"}
    with subprocess.Popen(list(map(str, command)), env=environment) as autoscaler:
        try:
            due = soon(seconds=25 * took_s)
            for _ in range(50):
                submit(night, "scaled", source, deadline=due)
            until(lambda: night.client.pool().workers > 1)
            night.cancel_all()
            until(lambda: night.client.pool().workers == 1)
        finally:
            autoscaler.terminate()


def test_a_drained_workers_slots_are_not_counted_on(night: Night) -> None:
    source = table(night, [1500] * FILES)
    slot_seconds(night, "halved", source)
    ahead = night.submit("ahead", ENDLESS)
    job = submit(night, "halved", source, after=[ahead])
    whole_s = seconds_between(night, ahead, job)
    idle = min(WORKERS, key=lambda worker: night.pool.node(worker)["tasks_running"])
    night.pool.api(f"/v1/nodes/{idle}/drain", "PUT")
    try:
        until(lambda: seconds_between(night, ahead, job) > 1.4 * whole_s)
    finally:
        night.pool.api(f"/v1/nodes/{idle}/drain", "DELETE")
