"""Whether a job can stand in for a submission, on a real cluster."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from conftest import Cluster, until

ALL = "SELECT * FROM sales"


def run(cluster: Cluster, sql: str, **request: Any) -> str:
    return cluster.client.wait(cluster.client.submit(sql, **request).id).check().id


def test_each_change_to_a_job_that_writes_an_object_is_named(cluster: Cluster) -> None:
    output: Path = cluster.folder / "all.csv"
    request: dict[str, Any] = {"tables": {"sales": cluster.sales}, "output": output}
    job = run(cluster, ALL, **request)
    assert cluster.client.compare(job, ALL, **request) == []
    assert cluster.client.compare(job, f"{ALL} LIMIT 1", **request) == ["request"]
    output.write_text("edited")
    assert cluster.client.compare(job, ALL, **request) == ["output"]
    run(cluster, "SELECT 1 AS n", output=output, overwrite=True)
    assert cluster.client.compare(job, ALL, **request) == ["output"]
    output.unlink()
    cluster.sales.write_text("city,day,amount\nOslo,2026-01-01,50\n")
    assert cluster.client.compare(job, ALL, **request) == ["input", "output"]


def test_a_table_has_changed_only_once_the_job_would_find_or_leave_it_otherwise(cluster: Cluster) -> None:
    def city(name: str) -> dict[str, Any]:
        write = {"output": "lake.cities", "mode": "overwrite_partitions", "partition_by": ["city"]}
        return {"tables": {"sales": cluster.sales}, "parameters": {"city": name}, **write}

    one_city = f"{ALL} WHERE city = $city"
    oslo = run(cluster, one_city, **city("Oslo"))
    run(cluster, one_city, **city("Lima"))
    assert cluster.client.compare(oslo, one_city, **city("Oslo")) == []
    from_itself = "SELECT * FROM lake.cities WHERE city = 'Oslo'"
    append: dict[str, Any] = {"output": "lake.cities", "mode": "append"}
    doubled = run(cluster, from_itself, **append)
    assert cluster.client.compare(doubled, from_itself, **append) == []

    run(cluster, one_city, **city("Lima"))
    assert cluster.client.compare(oslo, one_city, **city("Oslo")) == ["output"]
    assert cluster.client.compare(doubled, from_itself, **append) == ["input"]
    run(cluster, one_city, **city("Oslo"))
    assert cluster.client.compare(oslo, one_city, **city("Oslo")) == ["output"]


def test_a_table_that_the_job_replaced_has_changed_with_any_later_commit(cluster: Cluster) -> None:
    nothing = "SELECT 1 AS n WHERE false"
    job = run(cluster, nothing, output="lake.emptied", overwrite=True)
    assert cluster.client.compare(job, nothing, output="lake.emptied") == []
    run(cluster, "SELECT 2 AS n", output="lake.emptied", mode="append")
    assert cluster.client.compare(job, nothing, output="lake.emptied") == ["output"]


@pytest.fixture
def warehouse(tmp_path: Path) -> Iterator[Cluster]:
    pool = Cluster(tmp_path)
    pool.command("up", "--dir", pool.file.parent, "--workers", 1, "--memory", "512m", "--warehouse", tmp_path / "lake")
    yield pool
    pool.command("down", "--dir", pool.file.parent)


@pytest.mark.parametrize("kind", ["cluster", "warehouse"])
def test_a_script_has_changed_once_others_have_changed_what_it_read_or_wrote(
    request: pytest.FixtureRequest, kind: str
) -> None:
    cluster: Cluster = request.getfixturevalue(kind)
    asked: dict[str, Any] = {"tables": {"sales": cluster.sales}, "dialect": "spark"}
    run(cluster, "CREATE SCHEMA IF NOT EXISTS lake")
    run(cluster, "CREATE TABLE lake.rates AS SELECT 2 AS rate; CREATE TABLE lake.sums (n BIGINT)", **asked)
    script = """
        CREATE TABLE lake.scratch AS SELECT amount * rate AS n FROM sales, lake.rates;
        DELETE FROM lake.sums WHERE n > 0;
        INSERT INTO lake.sums SELECT sum(n) FROM lake.scratch;
        UPDATE lake.sums SET n = n + 1;
        DELETE FROM lake.sums WHERE n % 100 = 0;
        ALTER TABLE lake.sums ADD COLUMN note STRING;
        DROP TABLE lake.scratch"""

    def changes_after(change: str) -> list[str]:
        job = run(cluster, script, **asked)
        assert cluster.client.compare(job, script, **asked) == []
        if change:
            run(cluster, change, **asked)
        else:
            cluster.sales.write_text("city,day,amount\nOslo,2026-01-01,50\n")
        changes = cluster.client.compare(job, script, **asked)
        run(cluster, "CREATE OR REPLACE TABLE lake.sums (n BIGINT)", **asked)
        return changes

    assert changes_after("") == ["input"]
    assert changes_after("UPDATE lake.rates SET rate = 3") == ["input"]
    assert "output" in changes_after("TRUNCATE TABLE lake.sums")


def test_the_input_of_a_query_that_returns_rows_is_compared(cluster: Cluster) -> None:
    request: dict[str, Any] = {"tables": {"sales": cluster.sales}, "output": "rows:"}
    job = run(cluster, ALL, **request)
    assert cluster.client.compare(job, ALL, **request) == []
    cluster.sales.write_text("city,day,amount\nOslo,2026-01-01,50\n")
    assert cluster.client.compare(job, ALL, **request) == ["input"]


def test_a_job_has_changed_once_a_view_or_function_that_it_used_is_replaced(cluster: Cluster) -> None:
    client = cluster.client

    def run(sql: str, output: str | None = None) -> str:
        return client.wait(client.submit(sql, output=output, dialect="spark").id).check().id

    for name, definition, query in (
        ("v", "CREATE OR REPLACE VIEW lake.rated AS SELECT {} AS n", "SELECT n FROM lake.rated"),
        ("f", "CREATE OR REPLACE FUNCTION lake.rate() RETURNS INT RETURN {}", "SELECT lake.rate() AS n"),
    ):
        run(definition.format(1))
        requests = (query, str(cluster.folder / f"{name}.csv")), (f"CREATE TABLE lake.of_{name} AS {query}", None)
        jobs = [(run(sql, output), sql, output) for sql, output in requests]
        assert [client.compare(job, sql, output=out, dialect="spark") for job, sql, out in jobs] == [[]] * 2
        run(definition.format(250))
        assert [client.compare(job, sql, output=out, dialect="spark") for job, sql, out in jobs] == [["input"]] * 2
    own = "CREATE VIEW lake.own AS SELECT 1 AS n; CREATE TABLE lake.of_own AS FROM lake.own; DROP VIEW lake.own"
    assert client.compare(run(own), own, dialect="spark") == []


def changes_after(cluster: Cluster, before: str, script: str, after: str) -> list[str]:
    client = cluster.client
    jobs = [client.wait(client.submit(sql, dialect="spark").id).check() for sql in (before, script, after)]
    return client.compare(jobs[1].id, script, dialect="spark")


def test_others_changes_count_also_under_names_that_the_script_defines(cluster: Cluster) -> None:
    view = "CREATE OR REPLACE VIEW lake.kept AS SELECT {} AS n"
    script = "CREATE VIEW IF NOT EXISTS lake.kept AS SELECT 0 AS n; CREATE TABLE lake.of_kept AS FROM lake.kept"
    assert changes_after(cluster, view.format(1), script, view.format(2)) == ["input"]
    script = "DROP TABLE IF EXISTS lake.remade; CREATE TABLE lake.remade AS SELECT 1 AS n"
    assert changes_after(cluster, "SELECT 1", script, "SELECT 1") == []
    assert changes_after(cluster, "SELECT 1", script, "DROP TABLE lake.remade") == ["output"]
    script = f"CREATE TABLE lake.before_new AS FROM lake.kept; {view.format(3)}"
    assert changes_after(cluster, "SELECT 1", script, "SELECT 1") == []


@pytest.mark.parametrize("kind", ["cluster", "warehouse"])
def test_a_scripts_own_alterations_hide_no_others_changes(request: pytest.FixtureRequest, kind: str) -> None:
    cluster: Cluster = request.getfixturevalue(kind)
    before = "CREATE SCHEMA IF NOT EXISTS lake; CREATE OR REPLACE TABLE lake.altered AS SELECT 1 AS n, 2 AS m"
    read = "CREATE OR REPLACE TABLE lake.of_altered AS FROM lake.altered"
    for own in "ALTER TABLE lake.altered DROP COLUMN m", "CREATE OR REPLACE TABLE lake.altered (n INT)":
        assert changes_after(cluster, before, f"{read}; {own}", "SELECT 1") == []
        for other in "INSERT INTO lake.altered VALUES (5)", "ALTER TABLE lake.altered ADD COLUMN z INT":
            assert changes_after(cluster, before, f"{read}; {own}", other) == ["input"]


@pytest.mark.parametrize("kind", ["cluster", "warehouse"])
def test_a_scripts_own_write_hides_no_later_change_of_columns(request: pytest.FixtureRequest, kind: str) -> None:
    cluster: Cluster = request.getfixturevalue(kind)
    before = "CREATE SCHEMA IF NOT EXISTS lake; CREATE OR REPLACE TABLE lake.grown AS SELECT 1 AS n"
    write = "INSERT INTO lake.grown SELECT n + 1 FROM lake.grown"
    expire = "CALL system.expire_snapshots('lake.grown', TIMESTAMP '2999-01-01 00:00:00')"
    assert changes_after(cluster, before, write, "ALTER TABLE lake.grown RENAME COLUMN n TO m") == ["input"]
    assert changes_after(cluster, before, write, expire) == []
    for own in expire, "ALTER TABLE lake.grown ADD COLUMN z INT", "REPLACE TABLE lake.grown AS SELECT 'a' AS s":
        assert changes_after(cluster, before, f"{write}; {own}", "SELECT 1") == []


@pytest.mark.parametrize("kind", ["cluster", "warehouse"])
def test_a_script_that_drops_its_own_schema_is_unchanged(request: pytest.FixtureRequest, kind: str) -> None:
    script = """
        CREATE SCHEMA scratch; CREATE TABLE scratch.a AS SELECT 1 AS n; CREATE VIEW scratch.v AS FROM scratch.a;
        CREATE TABLE lake.of_scratch AS FROM scratch.v; DROP SCHEMA scratch CASCADE"""
    assert changes_after(request.getfixturevalue(kind), "CREATE SCHEMA IF NOT EXISTS lake", script, "SELECT 1") == []


@pytest.mark.parametrize("aside", ["DROP TABLE t", "ALTER TABLE t RENAME TO old; DROP TABLE old"])
def test_a_table_that_a_script_renames_is_compared_under_its_new_name(cluster: Cluster, aside: str) -> None:
    before = "CREATE SCHEMA IF NOT EXISTS staged; CREATE OR REPLACE TABLE staged.t AS SELECT 1 AS n"
    script = f"USE staged; CREATE TABLE stage AS FROM t; {aside}; ALTER TABLE Stage RENAME TO t"
    assert changes_after(cluster, before, script, "SELECT 1") == []
    assert changes_after(cluster, before, script, "DELETE FROM staged.t") == ["input", "output"]


def test_a_script_that_alters_a_table_it_has_read_is_unchanged(cluster: Cluster) -> None:
    script = "CREATE TABLE lake.of_narrow AS FROM lake.narrow; ALTER TABLE lake.narrow ADD COLUMN z INT"
    assert changes_after(cluster, "CREATE TABLE lake.narrow AS SELECT 1 AS n", script, "SELECT 1") == []


SWAP = ";".join(f"ALTER TABLE lake.swapped RENAME COLUMN {each}" for each in ("net TO x", "gross TO net", "x TO gross"))
WIDEN = "ALTER TABLE lake.swapped ADD COLUMN z INT"
INSERT = "INSERT INTO lake.swapped VALUES (3, 4)"


@pytest.mark.parametrize(("own", "other"), [(WIDEN, SWAP), (f"{INSERT}; {WIDEN}", SWAP), (INSERT, SWAP)])
def test_a_scripts_own_alteration_hides_no_earlier_one_of_others(warehouse: Cluster, own: str, other: str) -> None:
    client = warehouse.client
    run(warehouse, "CREATE SCHEMA lake; CREATE TABLE lake.swapped AS SELECT 1 AS net, 2 AS gross", dialect="spark")
    workers = [node["name"] for node in warehouse.description["nodes"] if node["name"].startswith("worker")]
    for worker in workers:
        warehouse.command("drain", worker, "--wait")
    script = f"CREATE TABLE lake.of_swapped AS SELECT net FROM lake.swapped; {own}"
    job = client.submit(script, dialect="spark").id
    # A statement has its job only once its input is pinned.
    until(lambda: client._leader.send("GET", f"/v1/jobs?script={job}")["jobs"])
    run(warehouse, other, dialect="spark")
    for worker in workers:
        warehouse.command("drain", worker, "--undo")
    client.wait(job).check()
    assert client.compare(job, script, dialect="spark") == ["input"]
