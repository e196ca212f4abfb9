import signal
from datetime import UTC, date, datetime, timedelta, timezone

import pytest
from conftest import Cluster

from daybreak import Client, JobFailed, Refused, State, Table, Unreachable

TOTALS = "SELECT city, sum(amount) AS total FROM sales WHERE day >= $since AND city <> $skip GROUP BY city"


def test_a_datetime_keeps_its_zone_and_its_time_of_day(cluster: Cluster) -> None:
    sql = """SELECT ts < $at, day < $at, $at BETWEEN day AND ts, ts - INTERVAL 1 HOUR IN ($at), hour($at)
        FROM (SELECT TIMESTAMP '2026-01-01 23:00:00' AS ts, DATE '2026-01-01' AS day)"""
    utc = datetime(2026, 1, 1, 22, tzinfo=UTC)
    for at in utc, utc.astimezone(timezone(timedelta(hours=2))), utc.replace(tzinfo=None):
        assert list(cluster.client.query(sql, parameters={"at": at})) == [(False, True, True, True, at.hour)]
    as_text = cluster.client.submit(sql, parameters={"at": str(utc)}, output="rows:", key="k")
    assert cluster.client.submit(sql, parameters={"at": utc}, output="rows:", key="k").id == as_text.id


def test_a_datetime_has_its_own_day_as_its_text_does(cluster: Cluster) -> None:
    at = datetime(2026, 1, 1, 23, tzinfo=timezone(timedelta(hours=-5)))
    for value in at, str(at):
        rows = cluster.client.query("SELECT $at::DATE, DATE $at, TIMESTAMP $at", parameters={"at": value})
        assert list(rows) == [(at.date(), at.date(), at.astimezone(UTC).replace(tzinfo=None))]


def test_jobs_succeed_fail_and_are_refused_truthfully(cluster: Cluster) -> None:
    client, output = cluster.client, cluster.folder / "totals.csv"
    job = client.submit(
        TOTALS,
        tables={"sales": Table(str(cluster.sales), columns={"city": "VARCHAR", "day": "DATE", "amount": "INTEGER"})},
        parameters={"since": date(2026, 1, 2), "skip": "x' OR 'a' = 'a"},
        output=output,
        deadline=datetime.now(UTC) + timedelta(hours=1),
    )
    assert client.wait(job.id).check().output == str(output)
    assert output.read_text() == "city,total\nLima,11\nOslo,7\n"

    tables = {"sales": cluster.sales}
    bad = client.submit("SELECT CAST(city AS INTEGER) AS n FROM sales", tables=tables, output=cluster.folder / "a.csv")
    with pytest.raises(JobFailed, match="Oslo"):
        client.wait(bad.id).check()
    with pytest.raises(Refused, match="amount") as refusal:
        client.submit("SELECT amont FROM sales", tables=tables, output=cluster.folder / "b.csv")
    assert refusal.value.code == "UNKNOWN_NAME"
    with pytest.raises(TypeError, match="NoneType"):
        client.submit("SELECT $p", parameters={"p": None}, output=cluster.folder / "c.csv")  # type: ignore[dict-item]
    assert [each.id for each in client.jobs()] == [bad.id, job.id]
    assert [each.id for each in client.jobs(state=State.FAILED)] == [bad.id]


def test_a_key_gives_the_same_job_under_a_new_leader(cluster: Cluster) -> None:
    client = cluster.client
    cluster.hold_work()

    def submit() -> str:
        return client.submit(
            "SELECT * FROM s", tables={"s": cluster.sales}, output=cluster.folder / "o.csv", key="k"
        ).id

    first = submit()
    cluster.signal(cluster.leader(), signal.SIGKILL)
    assert submit() == first
    assert [job and job.id for job in map(client.find, ("k", "other", ""))] == [first, None, None]
    assert client.find("k", team="another") is None
    assert [[job.id for job in client.jobs(key_prefix=start)] for start in ("k", "ke")] == [[first], []]
    assert not list(client.jobs(key_prefix="k", team="another"))
    with pytest.raises(TimeoutError):
        client.wait(first, timeout_s=0)
    assert client.cancel(first).state is State.CANCELLED

    cluster.release_work()
    with pytest.raises(Refused, match="token"):
        Client(cluster.description["coordinators"], "wrong").status(first)
    cluster.signal(cluster.leader(), signal.SIGKILL)
    with pytest.raises(Unreachable):
        Client.from_file(cluster.file, patience_s=1).status(first)


def test_a_table_declares_how_its_text_is_written(cluster: Cluster) -> None:
    source, output = cluster.folder / "bare.csv", cluster.folder / "bare-totals.csv"
    source.write_text("Oslo;9\nLima;NA\nBern;10\n")
    options: dict[str, str | bool] = {"header": False, "null_text": "NA"}
    table = Table(str(source), columns={"city": "VARCHAR", "amount": "INTEGER"}, options=options)
    job = cluster.client.submit("SELECT count(*) AS n, max(amount) AS m FROM t", tables={"t": table}, output=output)
    cluster.client.wait(job.id).check()
    assert output.read_text() == "n,m\n3,10\n"
    with pytest.raises(Refused, match="heder"):
        cluster.client.submit("FROM t", tables={"t": Table(str(source), options={"heder": False})}, output=output)
