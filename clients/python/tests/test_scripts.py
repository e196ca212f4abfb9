"""Scripts, through every interface, on a pool with a REST catalog."""

import json
import shutil
import signal
from pathlib import Path

import pytest
from conftest import Cluster, until

from daybreak import JobFailed, Refused, State

SCRIPT = """
SET least=5;
USE lake;
DECLARE total BIGINT;
CREATE TEMP VIEW large AS SELECT * FROM sales WHERE amount > ${least};
SET VAR total = (SELECT sum(amount) FROM large);
SELECT assert_true(count(*) = 2, 'wrong count') FROM large;
CREATE TABLE ${name} AS SELECT city, total FROM large;
INSERT INTO ${name} VALUES ('Rome', total + 1)
"""
ROWS = [("Lima", 18), ("Oslo", 18), ("Rome", 19)]


def test_a_script_runs_however_it_is_sent(cluster: Cluster) -> None:
    client, folder = cluster.client, cluster.folder
    file = folder / "script.sql"
    file.write_text(SCRIPT)
    table = f"sales={cluster.sales}"
    cluster.command("team", "set", "default", "--dialect", "spark")

    job = cluster.command("submit", file, "--table", table, "--param", "name=submitted", "--wait").strip()
    statements = json.loads(cluster.command("status", job, "--json"))["statements"]
    assert [(each["line"], each["state"]) for each in statements] == [(line, "succeeded") for line in range(2, 10)]
    assert [part["id"] for each in statements for part in each["jobs"]] == [f"{job}-{n}" for n in (5, 6, 7, 8)]
    assert [each.id for each in client.jobs()] == [job]
    assert "CREATE TABLE ${name}" in cluster.command("status", job)

    night = {"name": "night", "sql": "script.sql", "params": {"name": "nightly"}}
    (folder / "night.json").write_text(json.dumps({"tables": {"sales": "sales.csv"}, "jobs": [night]}))
    cluster.command("night", folder / "night.json", "--data", folder, "--output", folder)

    asked = f"{SCRIPT}; SELECT * FROM asked"
    assert list(client.query(asked, tables={"sales": cluster.sales}, parameters={"name": "asked"})) == ROWS
    for name in ("submitted", "nightly"):
        assert list(client.query(f"SELECT * FROM lake.{name}")) == ROWS
    assert cluster.command("sql", "INSERT INTO lake.asked VALUES ('Bern', 1)") == ""
    assert (
        cluster.command("sql", "--dialect", "duckdb", "DELETE FROM lake.asked; SELECT count(*) n FROM lake.asked")
        == "n\n0\n"
    )


def test_a_script_stops_at_its_first_failure_or_when_cancelled(cluster: Cluster) -> None:
    client = cluster.client
    with pytest.raises(Refused, match="Line 2"):
        client.submit("CREATE TABLE lake.stops AS SELECT 1 AS n;\nSELEC 2", dialect="spark")

    script = """CREATE TABLE lake.stops AS SELECT 1 AS n;
        SELECT raise_error(concat('found ', n)) FROM lake.stops;
        INSERT INTO lake.stops VALUES (2)"""
    job = client.wait(client.submit(script, dialect="spark").id)
    with pytest.raises(JobFailed, match="(?s)Statement 2 of 3 failed. Statement 1 has run.*found 1"):
        job.check()
    assert [(each.state, each.changed) for each in client.statements(job.id)] == [
        (State.SUCCEEDED, True),
        (State.FAILED, False),
        (None, False),
    ]

    cluster.hold_work()
    job = client.submit("INSERT INTO lake.stops VALUES (3); DROP TABLE lake.stops", dialect="spark")
    later = client.submit("DROP TABLE lake.stops", dialect="spark", after=[job.id])
    until(lambda: client.statements(job.id)[0].state)
    client.cancel(job.id)
    cluster.release_work()
    assert client.wait(job.id).state is State.CANCELLED
    assert client.wait(later.id).error_code == "UPSTREAM_FAILED"
    assert list(client.query("SELECT * FROM lake.stops")) == [(1,)]


def test_each_statement_acts_once_while_leaders_are_killed(cluster: Cluster) -> None:
    client = cluster.client
    inserts = "INSERT INTO lake.counted SELECT max(n) + 1 FROM lake.counted;" * 12
    job = client.submit(f"CREATE TABLE lake.counted AS SELECT 0 AS n; {inserts}", dialect="spark")
    until(lambda: client.statements(job.id)[2].state)
    cluster.signal(cluster.leader(), signal.SIGKILL)
    cluster.command("up", "--dir", cluster.file.parent)
    until(lambda: client.statements(job.id)[7].state)
    cluster.signal("coordinator", signal.SIGKILL)
    cluster.command("up", "--dir", cluster.file.parent)
    client.wait(job.id).check()
    assert list(client.query("SELECT * FROM lake.counted")) == [(n,) for n in range(13)]


def test_a_restored_script_repeats_nothing_that_it_has_done_since(cluster: Cluster) -> None:
    client, home = cluster.client, cluster.file.parent
    client.wait(client.submit("CREATE TABLE lake.restored (n INT)", dialect="spark").id).check()
    client.wait(client.submit("CREATE TABLE lake.held (n INT)", dialect="spark").id).check()
    client.wait(client.submit("CREATE TABLE lake.rebuilt (n INT)", dialect="spark").id).check()
    cluster.hold_work()
    # Run again, the DELETE would take the row of the last INSERT.
    script = """INSERT INTO lake.restored VALUES (1);
        DELETE FROM lake.restored WHERE n = 2;
        INSERT INTO lake.restored VALUES (2)"""
    job = client.submit(script, dialect="spark")
    until(lambda: client.statements(job.id)[0].state)
    later = client.submit("CREATE TABLE lake.later (n INT)", dialect="spark", after=[job.id])
    dropping = client.submit("INSERT INTO lake.held VALUES (1); DROP TABLE IF EXISTS lake.reused", dialect="spark")
    adding = client.submit("INSERT INTO lake.held VALUES (2); INSERT INTO lake.rebuilt VALUES (1)", dialect="spark")
    until(lambda: client.statements(dropping.id)[0].state and client.statements(adding.id)[0].state)
    cluster.command("down", "--dir", home)
    shutil.copytree(home / "state", cluster.folder / "backup")
    cluster.command("up", "--dir", home)
    client.wait(later.id).check()
    client.wait(dropping.id).check()
    client.wait(adding.id).check()
    client.wait(client.submit("DROP TABLE lake.rebuilt; CREATE TABLE lake.rebuilt AS SELECT 1 AS n").id).check()
    client.wait(client.submit("CREATE TABLE lake.reused AS SELECT 7 AS n", dialect="spark").id).check()

    cluster.command("down", "--dir", home)
    for folder in "state", "nodes":
        shutil.rmtree(home / folder)
    shutil.copytree(cluster.folder / "backup", home / "state")
    cluster.command("up", "--dir", home)
    job = client.wait(job.id)
    assert job.outcome_unknown
    assert client.wait(later.id).outcome_unknown
    assert "restored from a backup" in str(job.reason)
    assert list(client.query("SELECT * FROM lake.restored")) == [(1,), (2,)]
    assert client.wait(dropping.id).outcome_unknown
    assert list(client.query("SELECT * FROM lake.reused")) == [(7,)]
    assert client.wait(adding.id).outcome_unknown
    assert list(client.query("SELECT * FROM lake.rebuilt")) == [(1,)]


def test_a_statement_that_loses_a_race_runs_again_and_outlives_the_sweep_of_its_first_try(cluster: Cluster) -> None:
    client = cluster.client
    client.wait(client.submit("CREATE TABLE lake.raced AS SELECT 0 AS n", dialect="spark").id).check()
    cluster.hold_work()
    scripts = [client.submit("UPDATE lake.raced SET n = n + 1", dialect="spark").id for _ in range(2)]
    until(lambda: all(client.statements(script)[0].state for script in scripts))
    cluster.release_work()
    tries = []
    for script in scripts:
        client.wait(script).check()
        tries += json.loads(cluster.command("status", script, "--json"))["statements"][0]["jobs"]
    (lost,) = (job for job in tries if job["error_code"] == "WRITE_CONFLICT")
    # A sweep takes whatever has the job's id and a hyphen as the start of its name.
    assert not any(job["id"].startswith(f"{lost['id']}-") for job in tries)
    until(lambda: not list(Path(lost["output"].partition("@")[2], "data", lost["id"]).glob("*")))
    assert list(client.query("SELECT n FROM lake.raced")) == [(2,)]


def test_one_statement_at_a_time_overwrites_a_directory(cluster: Cluster) -> None:
    client, folder = cluster.client, cluster.folder / "exported"
    export = f"INSERT OVERWRITE DIRECTORY '{folder}' USING csv SELECT id FROM range"
    cluster.hold_work()
    first = client.submit(f"{export}(5); {export}(2)", dialect="spark")
    until(lambda: client.statements(first.id)[0].state)
    for rival in export, export.replace("csv", "json"), export.replace("exported'", "exported/k=1'"):
        assert client.wait(client.submit(f"{rival}(9)", dialect="spark").id).error_code == "OUTPUT_EXISTS"
    overtaken = client.submit(export.replace("exported'", "other'") + "(1)", dialect="spark")
    until(lambda: client.statements(overtaken.id)[0].state)
    (cluster.folder / "other").mkdir(exist_ok=True)
    (cluster.folder / "other" / "part-00000.json").write_text("{}")
    cluster.release_work()
    client.wait(first.id).check()
    assert client.wait(overtaken.id).error_code == "OUTPUT_EXISTS"
    assert [each.changed for each in client.statements(first.id)] == [True, True]
    assert (folder / "part-00000.csv").read_text() == "0\n1\n"


def test_a_write_has_a_later_clock_than_the_declaration_before_it(cluster: Cluster) -> None:
    sql = """CREATE TABLE lake.clocked AS SELECT 1 id, now() ts; DECLARE started = now();
        INSERT INTO lake.clocked SELECT 2, now(); SELECT id FROM lake.clocked WHERE ts <= started"""
    assert list(cluster.client.query(sql, dialect="spark")) == [(1,)]
    whole = "USE lake; DECLARE started = now(); SELECT now() > started, unix_micros(now()) % 1000"
    assert list(cluster.client.query(whole, dialect="spark")) == [(True, 0)]
