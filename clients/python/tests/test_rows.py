"""Results that come back as rows, from a real cluster."""

import json
import signal
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal

import pytest
from conftest import Cluster

from daybreak import Client, JobFailed, Refused

AWKWARD = 'a,"b"\né'
EVERY_TYPE = """
    SELECT true AS b, 1 AS i, 9007199254740993 AS big, 0.5::DOUBLE AS d, 12345678901234567890.12 AS exact,
           DATE '2026-01-31' AS day, TIMESTAMPTZ '2026-01-31 06:00:00.5+00' AS instant,
           $text AS text, '' AS empty, NULL::VARCHAR AS nothing"""


def numbers(cluster: Cluster, count: int) -> dict[str, str]:
    file = cluster.folder / "numbers.csv"
    file.write_text("n\n" + "".join(f"{n}\n" for n in range(count)))
    return {"numbers": str(file)}


def test_values_come_back_exactly_through_every_interface(cluster: Cluster) -> None:
    instant = datetime(2026, 1, 31, 6, 0, 0, 500_000, UTC)
    row = (True, 1, 2**53 + 1, 0.5, Decimal("12345678901234567890.12"), date(2026, 1, 31), instant, AWKWARD, "", None)
    rows = cluster.client.query(EVERY_TYPE, parameters={"text": AWKWARD})
    assert rows.columns[4] == ("exact", "DECIMAL(22,2)")
    assert list(rows) == [row]
    table = cluster.client.query_arrow(EVERY_TYPE, parameters={"text": AWKWARD})
    assert tuple(table.to_pylist()[0].values()) == row
    assert list(cluster.client.query("SELECT NULL::INTEGER AS n")) == [(None,)]
    none = cluster.client.query("SELECT 1 AS n WHERE false")
    assert (none.columns, list(none)) == ([("n", "INTEGER")], [])

    totals = ("sql", "SELECT city, sum(amount) AS total FROM sales GROUP BY city", f"--table=sales={cluster.sales}")
    assert cluster.command(*totals) == "city,total\nLima,11\nOslo,12\n"
    assert json.loads(cluster.command("sql", "SELECT '' AS a, NULL::DATE AS b", "--json"))["rows"] == [["", None]]
    with pytest.raises(JobFailed, match="Oslo|Lima"):
        cluster.client.query("SELECT city::INTEGER FROM sales", tables={"sales": cluster.sales})


def test_a_statement_without_rows_gives_none(cluster: Cluster) -> None:
    rows = cluster.client.query("CREATE TABLE lake.rowless AS SELECT 1 AS n")
    assert (rows.columns, list(rows)) == ([], [])
    assert cluster.client.query_arrow("INSERT INTO lake.rowless VALUES (2)").shape == (0, 0)
    assert cluster.command("sql", "-- Both rows.\nFROM lake.rowless") == "n\n1\n2\n"


def test_arrow_gets_intervals_as_durations(cluster: Cluster) -> None:
    sql = """SELECT d, [d, NULL] AS l, {'d': d} AS s, MAP {'k': d} AS m, 'twelve bytes'::BLOB AS b
        FROM (SELECT TIMESTAMP '2026-03-03 11:30:00.5' - TIMESTAMP '2026-03-01 10:00:00' AS d)"""
    d = timedelta(days=2, minutes=90, milliseconds=500)
    row = {"d": d, "l": [d, None], "s": {"d": d}, "m": [("k", d)], "b": b"twelve bytes"}
    assert cluster.client.query_arrow(sql).to_pylist() == [row]


@pytest.mark.parametrize("microseconds", [-300_000_000, 1])
def test_arrow_gets_any_duration(cluster: Cluster, microseconds: int) -> None:
    table = cluster.client.query_arrow(f"SELECT to_microseconds({microseconds}) AS d")
    assert table.to_pylist() == [{"d": timedelta(microseconds=microseconds)}]


def test_arrow_gets_any_duration_at_any_depth_in_order(cluster: Cluster) -> None:
    sql = """DECLARE unused = (SELECT count(*) FROM range(2));
        SELECT d, d AS again, [{'d': d}, NULL] AS l, MAP {coalesce(d, INTERVAL 0 SECOND): [d]} AS m
        FROM (SELECT to_microseconds(n) AS d FROM (VALUES (1), (NULL), (-1)) t(n))"""
    assert cluster.client.query_arrow(sql).to_pylist() == [
        {"d": d, "again": d, "l": [{"d": d}, None], "m": [(d or timedelta(0), [d])]}
        for d in (timedelta(microseconds=-1), timedelta(microseconds=1), None)
    ]


def test_pages_go_on_under_the_next_leader(cluster: Cluster) -> None:
    count = 60_000
    sql = "SELECT n, CASE WHEN n = 30000 THEN repeat($text, 100000) ELSE $text END FROM numbers ORDER BY n DESC"
    rows = cluster.client.query(sql, tables=numbers(cluster, count), parameters={"text": AWKWARD})
    first = next(rows)
    cluster.signal(cluster.leader(), signal.SIGKILL)
    assert [first, *rows] == [(n, AWKWARD * (100_000 if n == count // 2 else 1)) for n in reversed(range(count))]


def test_a_result_is_bounded_and_its_teams_alone(cluster: Cluster) -> None:
    for team in "ab":
        cluster.command("token", "create", team, "--output", cluster.folder / f"{team}.json")
    own, other = (Client.from_file(cluster.folder / f"{team}.json") for team in "ab")
    job = own.wait(own.submit("SELECT 7 AS n", output="rows:").id)
    assert list(own.rows(job.id)) == list(cluster.client.rows(job.id)) == [(7,)]
    with pytest.raises(Refused, match="only for team b"):
        other.rows(job.id)
    with pytest.raises(Refused, match="closed to jobs"):
        cluster.client.query("FROM t", tables={"t": str(job.output)})
    with pytest.raises(Refused, match="closed to jobs"):
        cluster.client.submit("SELECT 8 AS n", output=str(job.output), overwrite=True)
    with pytest.raises(Refused, match="may not read"):
        own.query("FROM sales", tables={"sales": cluster.sales})
    with pytest.raises(JobFailed, match="over 256 MiB"):
        cluster.client.query("SELECT n, repeat('x', 1000) FROM numbers", tables=numbers(cluster, 280_000))
