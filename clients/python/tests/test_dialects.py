"""A job's dialect, and the settings in its text, reach the planner through every interface."""

import json

import pytest
from conftest import Cluster

from daybreak import Refused

# In DuckDB's dialect none of this parses.
SPARK = """SET spark.sql.ansi.enabled=false; SELECT "${word}" AS `a b`, CAST('x' AS INT) AS n"""
ANSWER = "a b,n\nhi,\n"


def test_a_spark_job_runs_however_it_is_sent(cluster: Cluster) -> None:
    folder = cluster.folder
    file = folder / "job.sql"
    file.write_text(SPARK)
    options = ("--dialect", "spark", "--param", "word=hi")
    assert list(cluster.client.query(SPARK, dialect="spark", parameters={"word": "hi"})) == [("hi", None)]
    assert cluster.command("sql", SPARK, *options) == ANSWER
    assert "hi" in cluster.command("explain", file, *options)

    cluster.command("reference", file, *options, "--output", folder / "reference.csv")
    first = cluster.client.submit("SELECT 1 AS n", output="rows:", key="k")
    cluster.command("submit", file, *options, "--after", first.id, "--output", folder / "late.csv", "--wait")
    job = {"name": "night", "sql": "job.sql", "dialect": "spark", "params": {"word": "hi"}}
    (folder / "night.json").write_text(json.dumps({"tables": {}, "jobs": [job]}))
    cluster.command("night", folder / "night.json", "--data", folder, "--output", folder, "--format", "csv")
    assert [(folder / f"{name}.csv").read_text() for name in ("reference", "late", "night")] == [ANSWER] * 3

    assert cluster.client.submit("SELECT 1 AS n", output="rows:", key="k", dialect="duckdb").id == first.id
    with pytest.raises(Refused, match="This key belongs to"):
        cluster.client.submit("SELECT 1 AS n", output="rows:", key="k", dialect="spark")


def test_a_spark_job_or_script_reads_json_keys_in_order_of_name(cluster: Cluster) -> None:
    tables = {"t": cluster.folder / "places.json"}
    tables["t"].write_text('{"lon": 10, "lat": 59}\n')
    output = cluster.folder / "places.csv"
    job = cluster.client.submit("SELECT * FROM t", tables=tables, output=output, dialect="spark")
    cluster.client.wait(job.id).check()
    assert output.read_text() == "lat,lon\n59,10\n"
    assert list(cluster.client.query("SELECT 1; SELECT * FROM t", tables=tables, dialect="spark")) == [(59, 10)]
    assert list(cluster.client.query("SELECT 1; SELECT * FROM t", tables=tables)) == [(10, 59)]
