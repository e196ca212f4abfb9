"""PyHive, SQLAlchemy and Hive's JDBC driver, on real pools. `scripts/check-clients` runs these."""

import base64
import json
import os
import re
import signal
import socket
import ssl
import struct
import subprocess
import time
from collections.abc import Iterator
from datetime import datetime
from decimal import Decimal
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import Request, urlopen

import pytest
import sqlalchemy
from conftest import Cluster, until
from lossy_proxy import LossyProxy
from pyhive import hive
from TCLIService import ttypes
from TCLIService.ttypes import (
    TCloseOperationReq,
    TCloseSessionReq,
    TExecuteStatementReq,
    TFetchResultsReq,
    TGetOperationStatusReq,
    TOpenSessionReq,
    TOperationState,
    TStatusCode,
)
from thrift.transport.THttpClient import THttpClient
from thrift.transport.TSSLSocket import TSSLSocket
from thrift.transport.TTransport import TTransportException
from thrift_sasl import TSaslClientTransport
from tls_pool import TlsPool, free_ports

from daybreak import Refused, State

MANUAL = (Path(__file__).parents[2] / "docs/clients.md").read_text()
FROM_DBT = '/* {"app": "dbt", "dbt_version": "1.11.7", "node_id": "model.shop.log"} */\n'
EVERY_TYPE = """SELECT true, 1Y, 2S, 3, 4L, 1.5F, double('-inf'), 0.25, 'a,"b"', DATE '2026-01-02',
    TIMESTAMP '2026-01-02 03:04:05.678', X'00FF', array(1, NULL), map('k', 'v'), named_struct('a', int(NULL)), NULL"""


@pytest.fixture(scope="module")
def pool(tmp_path_factory) -> Iterator[Cluster]:
    cluster = Cluster(tmp_path_factory.mktemp("pool"))
    shape = ("--workers", 2, "--slots", 2, "--memory", "512m", "--warehouse", cluster.folder / "warehouse", "--sql")
    cluster.command("up", "--dir", cluster.file.parent, *shape)
    yield cluster
    cluster.command("down", "--dir", cluster.file.parent)


def follower(pool):
    leader = pool.leader()
    return next(server for server in pool.description["sql"] if server["name"] != leader)


def connect(pool, transport="binary", token=None, **options):
    server, token = follower(pool), token or pool.description["token"]
    if transport == "binary":
        return hive.connect(server["host"], server["port"], username="token", password=token, auth="CUSTOM", **options)
    path = "sql/protocolv1/o/0/pool" if transport == "dbt" else "sql"
    return over_http(THttpClient(f"http://{server['host']}:{server['http_port']}/{path}"), token)


def over_http(transport, token):
    transport.setCustomHeaders({"Authorization": "Basic " + base64.b64encode(f"token:{token}".encode()).decode()})
    return hive.connect(thrift_transport=transport)


def run(connection, sql):
    cursor = connection.cursor()
    cursor.execute(sql)
    return cursor.fetchall()


def start(connection, sql):
    cursor = connection.cursor()
    cursor.execute(sql, async_=True)
    return cursor


def through_jdbc(pool, program, url, sql):
    java = [Path(os.environ["JAVA_HOME"], "bin/java"), "-cp", os.environ["HIVE_JDBC"], Path(__file__).parent / program]
    return subprocess.check_output([*java, url, pool.description["token"], sql], text=True)


def end_of(cursor, pause_s=1.5):
    while (state := cursor.poll().operationState) == TOperationState.RUNNING_STATE:
        time.sleep(pause_s)
    return state


@pytest.mark.parametrize("transport", ["binary", "http"])
def test_every_type_and_page_arrives(pool, transport):
    connection = connect(pool, transport)
    run(connection, "SET TIME ZONE 'Asia/Tokyo'")
    numbers = (True, 1, 2, 3, 4, 1.5, float("-inf"), Decimal("0.25"))
    others = ('a,"b"', "2026-01-02", datetime(2026, 1, 2, 3, 4, 5, 678000), b"\0\xff")
    assert run(connection, EVERY_TYPE) == [(*numbers, *others, "[1,null]", '{"k":"v"}', '{"a":null}', None)]
    assert run(connection, "SELECT id, nullif(id % 3, 0) FROM range(99999)") == [
        (n, n % 3 or None) for n in range(99999)
    ]
    # Rows that are cut by the file's pieces, also within quotes and within a character.
    long_rows = run(connection, """SELECT id, repeat('é"\\n,', 999) FROM range(999)""")
    assert long_rows == [(n, 'é"\n,' * 999) for n in range(999)]
    with pytest.raises(hive.OperationalError, match="TABLE_OR_VIEW_NOT_FOUND"):
        run(connection, "SELECT * FROM absent")


def test_every_type_arrives_through_many_pieces_of_a_large_result(pool):
    values = """id % 2 = 0, tinyint(id % 200 - 100), smallint(-id), int(id * 70000), id * -4000000000, float(id / 4),
        id / 7e0, array(double('inf'), double('-inf'), 4.9e-324)[id % 3], decimal(id), unhex('00FF'), '', 'Malmö',
        concat(id, repeat(',"\\n é', 60)), DATE '2026-01-02', TIMESTAMP '2026-01-02 03:04:05.678', array(id, NULL)"""
    sql = f"SELECT id, v.* FROM (SELECT id, if(id % 11 = 0, NULL, struct({values})) AS v FROM range(25000))"

    def expected(n):
        if n % 11 == 0:
            return (n, *[None] * 16)
        exact = (n % 2 == 0, n % 200 - 100, -n, n * 70000, n * -4000000000)
        reals = (n / 4, n / 7, (float("inf"), float("-inf"), 4.9e-324)[n % 3], Decimal(n))
        texts = (b"\x00\xff", "", "Malmö", str(n) + ',"\n é' * 60)
        return (n, *exact, *reals, *texts, "2026-01-02", datetime(2026, 1, 2, 3, 4, 5, 678000), f"[{n},null]")

    with connect(pool) as connection:
        assert run(connection, sql) == [expected(n) for n in range(25000)]
        assert str(run(connection, "SELECT double('nan'), float('nan') FROM range(1)")) == "[(nan, nan)]"


@pytest.mark.parametrize(
    ("value", "expected"),
    [
        ("array(TIMESTAMP '2026-01-30 10:00:00.123456')", ["2026-01-30T10:00:00.123456Z"]),
        ("array(TIMESTAMP_NTZ '1969-01-30 10:00:00.000001')", ["1969-01-30T10:00:00.000001"]),
        ("array(TIMESTAMP '2026-01-30 10:00:00')", ["2026-01-30T10:00:00.000Z"]),
        ("map(DATE '2026-01-30', map(1.50, map(0.5D, X'00FF')))", {"2026-01-30": {"1.50": {"0.5": "AP8="}}}),
        ("map(X'00FF', map(true, map(named_struct('a', 'b'), 1)))", {"AP8=": {"true": {'{"a":"b"}': 1}}}),
        ("named_struct('i', array(INTERVAL '90' MINUTE), 'n', 1)", {"i": ["INTERVAL '90' MINUTE"], "n": 1}),
    ],
)
def test_every_nested_value_arrives_whole(pool, value, expected):
    assert json.loads(run(connect(pool), f"SELECT {value} FROM range(1)")[0][0]) == expected


def test_rows_arrive_that_no_csv_file_could_have(pool):
    rows = run(connect(pool), "SELECT repeat('a', int(id) * 3000000) FROM range(1, 3) ORDER BY id DESC")
    assert [len(text) for (text,) in rows] == [6_000_000, 3_000_000]


def test_a_repeated_name_takes_no_other_columns(pool):
    cursor = connect(pool).cursor()
    cursor.execute("SELECT 1 AS a, 2 AS a, 3 AS a_1")
    assert [column[0] for column in cursor.description] == ["a", "a_2", "a_1"]


def test_dbt_finds_a_model_that_has_a_capital(pool):
    connection = connect(pool)
    run(connection, "CREATE SCHEMA Cap; CREATE TABLE Cap.Orders AS SELECT 1 AS n")
    assert [row[:2] for row in run(connection, "show table extended in Cap like '*'")] == [("cap", "orders")]
    assert run(connection, "FROM cap.orders") == [(1,)]


def test_a_seeds_batch_of_ten_thousand_rows_loads(pool):
    values = ",".join(f"(cast({n}.0 as bigint),cast('City {n}' as string))" for n in range(10_000))
    load = f"CREATE TABLE zips (zip BIGINT, city STRING); insert into zips values {values}"
    assert run(connect(pool), f"{load}; SELECT count(DISTINCT city) FROM zips") == [(10_000,)]


def test_sqlalchemy_lists_schemas_tables_and_columns(pool):
    run(
        connect(pool),
        "CREATE SCHEMA alchemy; CREATE TABLE alchemy.days (ts TIMESTAMP, n INT) PARTITIONED BY (days(ts))",
    )
    server = follower(pool)
    url = f"hive://token:{pool.description['token']}@{server['host']}:{server['port']}/alchemy?auth=CUSTOM"
    inspector = sqlalchemy.inspect(sqlalchemy.create_engine(url))
    assert {"alchemy", "default"} <= set(inspector.get_schema_names())
    assert inspector.get_table_names("alchemy") == ["days"]
    assert [column["name"] for column in inspector.get_columns("days", "alchemy")] == ["ts", "n"]
    assert not inspector.has_table("absent", "alchemy")


@pytest.mark.parametrize("transport", ["binary", "http"])
def test_hives_jdbc_driver_lists_reads_and_cancels(pool, transport):
    run(
        connect(pool),
        """CREATE SCHEMA IF NOT EXISTS jdbc; CREATE OR REPLACE TABLE jdbc.prices (sku STRING, price DECIMAL(9,2));
        CREATE OR REPLACE VIEW jdbc.skus AS SELECT sku FROM jdbc.prices""",
    )
    server = follower(pool)
    url = re.findall("`(jdbc:hive2:[^`]+)`", MANUAL)[transport == "http"]
    for name, value in ("HOST", "host"), ("HTTP_PORT", "http_port"), ("PORT", "port"):
        url = url.replace(name, str(server[value]))
    seen = through_jdbc(pool, "JdbcCheck.java", url.replace("SCHEMA", "jdbc"), EVERY_TYPE)
    assert seen.splitlines() == [
        *(
            "Daybreak",
            "jdbc",
            "prices TABLE",
            "skus VIEW",
            "sku 12 STRING null",
            "price 3 DECIMAL(9,2) 9",
            "TABLE",
            "VIEW",
        ),
        *(
            "boolean true",
            "tinyint 1",
            "smallint 2",
            "int 3",
            "bigint 4",
            "float 1.5",
            "double -Infinity",
            "decimal 0.25",
        ),
        *('string a,"b"', "date 2026-01-02", "timestamp 2026-01-02 03:04:05.678", "binary 00ff", "array [1,null]"),
        *(
            'map {"k":"v"}',
            'struct {"a":null}',
            "int null",
            "Query was cancelled. [CANCELLED] Cancelled by an operator.",
        ),
    ]


@pytest.mark.parametrize("transport", ["binary", "http"])
def test_only_dbts_repeat_of_an_open_insert_acts_once(pool, transport):
    connection = connect(pool, transport)
    run(connection, f"CREATE TABLE log_{transport} (n INT)")

    def insert(n, mark=FROM_DBT):
        return start(connection, f"{mark}insert into table log_{transport} select {n}")

    lost_poll, repeat = insert(1), insert(1)
    lost_poll.close()
    assert end_of(repeat) == TOperationState.FINISHED_STATE
    for cursor in insert(2, mark=""), insert(2, mark=""):
        end_of(cursor)
    for _ in range(2):
        end_of(closed := insert(3))
        closed.close()
    # Two equal hooks. Over HTTP the second could be a retry, so it fails.
    second, times = (TOperationState.ERROR_STATE, 1) if transport == "http" else (TOperationState.FINISHED_STATE, 2)
    end_of(insert(4))
    assert end_of(insert(4)) == second
    # A seed's inserts have no comment of their own.
    run(connection, FROM_DBT.replace("model.", "seed.") + "select 1")
    for cursor in insert(5, mark=""), insert(5, mark=""):
        end_of(cursor)
    end_of(insert(6, mark=""))
    assert end_of(insert(6, mark="")) == second
    # Who asks for a result has heard of the end, as in dbt's run_query.
    for _ in range(2):
        end_of(fetched := insert(7))
        fetched.fetchall()
    expected = [1, 2, 2, 3, 3, *[4] * times, 5, *[6] * times, 7, 7]
    assert [n for (n,) in run(connection, f"SELECT n FROM log_{transport}")] == expected


@pytest.mark.parametrize(
    ("loss", "cookies", "gap_s", "pause_s", "succeeds", "rows"),
    [
        ("whole", True, 0, 0, True, 1),
        # A retry and a second hook would look the same in each of these.
        ("body", True, 1, 1, False, 1),
        ("body", True, 0, 0, False, 1),
        ("body", True, 0, 1, False, 1),
        ("error page", True, 0, 1, False, 1),
        (None, False, 0, 1.5, False, 1),
        ("error page", True, 1, 1, False, 1),
        ("whole", False, 1, 1, False, 1),
        (None, True, 1, 1, False, 1),
    ],
)
def test_a_statement_sent_again_after_its_end_is_never_silently_wrong(
    pool, loss, cookies, gap_s, pause_s, succeeds, rows
):
    with LossyProxy(follower(pool)["http_port"], cookies) as proxy:
        connection = over_http(THttpClient(proxy.url), pool.description["token"])
        run(connection, "CREATE OR REPLACE TABLE hooked (n INT)")
        sql = f"{FROM_DBT}insert into hooked select 1"
        first = start(connection, sql)
        proxy.next_loss = loss
        if loss:
            with pytest.raises((ConnectionResetError, EOFError, TTransportException)):  # dbt retries after these.
                end_of(first)
        else:
            end_of(first)
        time.sleep(gap_s)
        second = start(connection, sql)
        assert (end_of(second, pause_s) == TOperationState.FINISHED_STATE) == succeeds
        assert succeeds or "the one before, which has acted" in second.poll().errorMessage
        assert run(connection, "SELECT count(*) FROM hooked") == [(rows,)]


@pytest.mark.parametrize(("after_error_page", "further"), [(False, 0), (True, 0), (True, 101)])
def test_a_copy_that_arrives_after_dbts_next_statement_is_refused(pool, after_error_page, further):
    with LossyProxy(follower(pool)["http_port"], cookies=True) as proxy:
        connection = over_http(transport := THttpClient(proxy.url), pool.description["token"])
        run(connection, "CREATE OR REPLACE TABLE overtaken (n INT)")
        if after_error_page:
            transport.headers = None
        for n in 1, 2, 1, 2:
            inserting = start(connection, f"{FROM_DBT}insert into overtaken select {n}")
            assert end_of(inserting, 0) == TOperationState.FINISHED_STATE
        for n in range(further):
            run(connection, f"{FROM_DBT}set n = {n}")
        with urlopen(next(request for request in proxy.requests if b"select 1" in request.data)) as reply:
            assert b"late copy" in reply.read()
        assert run(connection, "FROM overtaken") == [(1,), (1,), (2,), (2,)]


def test_a_failure_says_whether_earlier_statements_have_changed_anything(pool):
    for first, said in ("CREATE TEMP VIEW v AS SELECT 1", "Nothing before it"), ("CREATE SCHEMA made", "1 has run"):
        with pytest.raises(hive.OperationalError, match=said):
            run(connect(pool), f"{first}; SELECT int(concat('x', id)) FROM range(3)")


def test_a_job_with_an_output_reads_a_view_that_a_client_has_stored(pool):
    run(connect(pool), "CREATE TABLE base AS SELECT 4 AS n; CREATE VIEW doubled AS SELECT 2 * n AS m FROM base")
    output = pool.folder / "doubled.csv"
    pool.client.wait(pool.client.submit("FROM default.doubled", output=output).id).check()
    assert output.read_text() == "m\n8\n"


def test_a_team_reaches_only_its_own(pool):
    run(connect(pool), "CREATE SCHEMA red; CREATE SCHEMA blue; CREATE TABLE blue.secret (n INT)")
    folder = pool.folder / "warehouse" / "red"
    pool.command("team", "grant", "red", "--read", folder, "--write", folder)
    pool.command("token", "create", "red", "--output", pool.folder / "red.json")
    token = json.loads((pool.folder / "red.json").read_text())["token"]
    red = connect(pool, token=token, configuration={"spark.sql.ansi.enabled": "false"})
    assert run(red, "CREATE TABLE red.t AS SELECT CAST('x' AS INT) AS n; FROM red.t") == [(None,)]
    with pytest.raises(hive.OperationalError, match="ACCESS_DENIED"):
        run(red, "SELECT * FROM blue.secret")
    # dbt's staging view would lie in `default`, which this team may not write.
    run(red, f"{FROM_DBT}create or replace view t__dbt_tmp as select 7 as n")
    assert run(red, "SELECT n FROM t__dbt_tmp") == [(7,)]

    operator = connect(pool)
    foreign = TGetOperationStatusReq(start(operator, "SELECT 1")._operationHandle)
    assert operator.client.GetOperationStatus(foreign).status.statusCode == TStatusCode.SUCCESS_STATUS
    assert red.client.GetOperationStatus(foreign).status.statusCode == TStatusCode.ERROR_STATUS
    pool.command("token", "revoke", json.loads(pool.command("token", "list", "--json"))[0]["id"])
    with pytest.raises(hive.OperationalError, match="UNAUTHENTICATED"):
        run(red, "SELECT 1")
    with pytest.raises(TTransportException, match="token as the password"):
        connect(pool, token=token)


def test_another_tools_file_in_one_schema_fails_no_list_of_schemas(pool):
    (folder := pool.folder / "warehouse" / "foreign").mkdir(parents=True)
    (folder / "_schema.json").write_text('{"type": "struct", "fields": []}')
    assert {("default",), ("foreign",)} <= set(run(connect(pool), "SHOW SCHEMAS"))
    (folder / "_schema.json").unlink()


def test_bad_frames_are_refused_and_an_abandoned_statement_is_cancelled(pool):
    server, token = follower(pool), pool.description["token"]
    login = f"\0token\0{token}".encode()
    for frame in struct.pack(">i", 1 << 30), struct.pack(">i", 4) + b"\xff" * 4:
        with socket.create_connection((server["host"], server["port"]), timeout=60) as raw:
            raw.sendall(b"\1\0\0\0\5PLAIN\2" + struct.pack(">i", len(login)) + login + frame)
            assert raw.makefile("rb").read() == b"\5\0\0\0\0"
    for password, size, status in (token, 9, 400), (token, (2 << 20) + 1, 413), ("wrong", 9, 401):
        url = f"http://{server['host']}:{server['http_port']}/"
        with pytest.raises(HTTPError) as refusal:
            urlopen(Request(url, b"\xff" * size, {"Authorization": f"Bearer {password}"}))
        assert refusal.value.code == status

    connection = connect(pool)
    pool.hold_work()
    start(connection, "SELECT count(*) FROM range(1000)")
    job = until(lambda: next((job for job in pool.client.jobs() if not job.state.ended), None))
    connection._transport.close()
    assert pool.client.wait(job.id).state is State.CANCELLED
    pool.release_work()


@pytest.mark.parametrize("rest", ["FROM absent", "INSERT INTO absent SELECT 1", "SELECT 1 / id FROM range(2)"])
def test_a_failed_call_keeps_what_its_earlier_statements_set(pool, rest):
    connection = connect(pool)
    with pytest.raises(hive.OperationalError):
        run(connection, f"SET region = north; {rest}")
    assert run(connection, "SET region") == [("region", "north")]


def test_a_cached_view_gets_a_new_clock_once_a_write_has_succeeded(pool):
    connection = connect(pool)
    run(connection, "CREATE TABLE events AS SELECT 1 AS id, now() AS at")
    run(connection, "CACHE TABLE due AS SELECT * FROM events WHERE at <= now()")
    count = "SELECT count(*) FROM due"
    assert run(connection, f"INSERT INTO events SELECT 2, now(); {count}") == [(2,)]
    run(connection, "INSERT INTO events SELECT 3, now()")
    run(connect(pool), "INSERT INTO events SELECT 4, now()")
    with pytest.raises(hive.OperationalError):
        run(connection, "INSERT INTO events SELECT 1 / (id - 1), now() FROM events")
    assert run(connection, count) == [(3,)]
    assert run(connection, f"REFRESH TABLE events; {count}") == [(4,)]
    run(connection, "DROP TABLE events")


def test_a_slow_statement_undoes_no_other_change_of_the_session(pool):
    connection = connect(pool)
    run(connection, "CREATE SCHEMA meanwhile; DECLARE top INT")
    pool.hold_work()
    slow = start(connection, "SET VAR top = (SELECT max(id) FROM range(5))")
    until(lambda: any(not job.state.ended for job in pool.client.jobs()))
    run(connection, "USE meanwhile")
    pool.release_work()
    assert end_of(slow, 0) == TOperationState.FINISHED_STATE
    assert run(connection, "SELECT current_schema(), top") == [("meanwhile", 4)]


@pytest.mark.parametrize(
    ("earlier", "later", "question", "answer"),
    [
        ("USE prod", "USE scratch", "SELECT current_schema()", ("scratch",)),
        ("USE prod", "USE default", "SELECT current_schema()", ("default",)),
        ("SET a = 1; SET b = 1", "SET a = 2", "SELECT ${a}, ${b}", (2, 1)),
        ("SET a = 1", "RESET", "SET a", ("a", "<undefined>")),
        ("SET VAR top = 1", "SET VAR top = 0", "SELECT top", (0,)),
        ("CREATE TEMP VIEW shade AS SELECT 1", "CREATE TEMP VIEW shade AS SELECT 2", "FROM shade", (2,)),
    ],
)
def test_the_later_of_two_calls_decides_though_it_ends_first(pool, earlier, later, question, answer):
    connection = connect(pool)
    run(connection, "CREATE SCHEMA IF NOT EXISTS prod; CREATE SCHEMA IF NOT EXISTS scratch; DECLARE top = 0")
    pool.hold_work()
    try:
        slow = start(connection, f"{earlier}; FROM range(9)")
        until(lambda: waits_for_workers(pool))
        run(connection, later)
        slow.cancel()
        assert end_of(slow, 0) == TOperationState.CANCELED_STATE
    finally:
        pool.release_work()
    assert run(connection, question) == [answer]


def waits_for_workers(pool):
    scripts = [job for job in pool.client.jobs() if not job.state.ended]
    return any(each.state is State.SUCCEEDED for job in scripts for each in pool.client.statements(job.id))


def test_a_call_after_a_cancellation_sees_what_the_cancelled_one_had_set(pool):
    connection = connect(pool)
    pool.hold_work()
    try:
        slow = start(connection, "SET a = 1; FROM range(9)")
        until(lambda: waits_for_workers(pool))
        slow.cancel()
        assert run(connection, "SET a") == [("a", "1")]
    finally:
        pool.release_work()


def test_a_connections_settings_are_values(pool):
    settings = {"a": "eu--07", "b": "it's", "c": "s3://lake/*.csv", "d": "x; y", "e": "`it's`"}
    connection = connect(pool, configuration=settings)
    assert [run(connection, f"SET {name}")[0] for name in settings] == list(settings.items())
    nested = connect(pool, configuration={"set:hivevar:day": " 7", "set:hivevar:path": "/in/${hivevar:day}"})
    assert run(nested, "SELECT '${path}'") == [("/in/7",)]
    backwards = connect(pool, configuration={"path": "/in/${today}", "today": "${zero}7", "zero": "0"})
    assert run(backwards, "SELECT '${path}'") == [("/in/07",)]
    run(connection, "CREATE SCHEMA kept_first; CREATE TABLE kept_first.t (n INT); RESET")
    assert run(connection, "SHOW TABLES IN kept_first") == [("t", "kept_first", False)]
    with pytest.raises(hive.OperationalError, match="team cannot change"):
        run(connection, "SET daybreak.team = other")


def test_a_copy_of_a_close_succeeds(pool):
    connection = connect(pool, "http")
    handle = start(connection, "SELECT 1")._operationHandle
    replies = [connection.client.CloseOperation(TCloseOperationReq(handle)) for _ in range(2)]
    replies += [connection.client.CloseSession(TCloseSessionReq(connection.sessionHandle)) for _ in range(2)]
    assert {reply.status.statusCode for reply in replies} == {TStatusCode.SUCCESS_STATUS}
    handle.operationId.guid = bytes(16)
    assert connection.client.CloseOperation(TCloseOperationReq(handle)).status.statusCode == TStatusCode.ERROR_STATUS


def test_dbts_retry_over_http_needs_no_comment(pool):
    connection = connect(pool, "dbt")
    run(connection, "CREATE TABLE uncommented (n INT)")
    for cursor in [start(connection, "insert into uncommented select 1") for _ in range(2)]:
        assert end_of(cursor, 0) == TOperationState.FINISHED_STATE
    assert run(connection, "SELECT count(*) FROM uncommented") == [(1,)]


def test_dbts_retry_of_a_hook_that_failed_halfway_runs_nothing(pool):
    connection = connect(pool, "dbt")
    run(connection, "CREATE TABLE halfway (n INT)")
    for _ in range(2):
        hook = start(connection, f"{FROM_DBT}insert into halfway select 1; select assert_true(false)")
        assert end_of(hook, 0) == TOperationState.ERROR_STATE
    assert run(connection, "SELECT count(*) FROM halfway") == [(1,)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Known issue: equal-hooks-fail-over-http")
def test_two_equal_hooks_both_run_over_http(pool):
    connection = connect(pool, "dbt")
    run(connection, "CREATE TABLE twice (n INT)")
    for _ in range(2):
        end_of(start(connection, f"{FROM_DBT}insert into twice select 1"), 0)
    assert run(connection, "SELECT count(*) FROM twice") == [(2,)]


def with_overlay(connection, sql, overlay, wait=True):
    reply = connection.client.ExecuteStatement(TExecuteStatementReq(connection.sessionHandle, sql, overlay, not wait))
    hive._check_status(reply)
    cursor = connection.cursor()
    cursor._operationHandle, cursor._state = reply.operationHandle, cursor._STATE_RUNNING
    return cursor.fetchall() if wait else cursor


@pytest.mark.parametrize("source", ["", "FROM range(1)"])
def test_a_statements_own_settings_hold_for_it_alone(pool, source):
    hour, tokyo = f"SELECT hour(timestamp_seconds(0)) {source}", {"spark.sql.session.timeZone": "Asia/Tokyo"}
    with connect(pool) as connection:
        run(connection, "SET TIME ZONE '+01:00'")
        assert with_overlay(connection, hour, tokyo) == [(9,)]
        assert with_overlay(connection, f"SET a = 2; {hour}", tokyo | {"a": "1", "b": "1"}) == [(9,)]
        with pytest.raises(hive.OperationalError, match="absent"):
            with_overlay(connection, "SET c = ${b}; FROM absent", tokyo | {"b": "3"})
        assert run(connection, hour) == [(1,)]
        assert [run(connection, f"SET {name}")[0][1] for name in "abc"] == ["2", "<undefined>", "3"]


def test_a_statements_own_settings_do_not_become_those_of_a_new_session(pool):
    with connect(pool) as connection:
        connection._sessionHandle = connection.client.OpenSession(TOpenSessionReq(client_protocol=7)).sessionHandle
        with_overlay(connection, "SET a = ${b}", {"b": "1"})
        assert run(connection, "SET") == [("a", "1")]


@pytest.mark.parametrize("name", ["spark.sql.caseSensitive", "daybreak.team", "use:database"])
def test_a_statements_setting_that_cannot_hold_is_refused(pool, name):
    with connect(pool) as connection, pytest.raises(hive.OperationalError, match=name):
        with_overlay(connection, "SELECT 1", {name: "true"})


def test_a_statement_with_other_settings_is_no_retry(pool):
    connection = connect(pool, "dbt")
    cursors = [with_overlay(connection, "SELECT ${n}", {"n": n}, wait=False) for n in "12"]
    assert [cursor.fetchall() for cursor in cursors] == [[(1,)], [(2,)]]


def test_no_other_catalog_is_taken_for_the_pools(pool):
    with pytest.raises(hive.OperationalError, match="no catalog staging"):
        connect(pool, configuration={"use:catalog": "staging"})
    with connect(pool, configuration={"use:catalog": "spark_catalog"}) as connection:
        for call in "GetSchemas", "GetTables", "GetColumns", "GetFunctions":
            request = getattr(ttypes, f"T{call}Req")(connection.sessionHandle, schemaName="default")
            request.functionName = "%"
            for request.catalogName in None, "", "spark_catalog", "staging":
                status = getattr(connection.client, call)(request).status
                assert (status.statusCode == TStatusCode.ERROR_STATUS) == (request.catalogName == "staging")


def test_every_date_arrives_as_spark_prints_it(pool):
    days = ["-0044-03-15", "0000-02-29", "0044-03-15", "+10000-01-01", "-12345-12-31"]
    sql = "SELECT " + ", ".join(f"DATE '{day}'" for day in days)
    with connect(pool) as connection:
        assert run(connection, sql) == [tuple(days)]
        assert run(connection, f"{sql} FROM range(9999)") == [tuple(days)] * 9999


@pytest.mark.parametrize(
    "day",
    [
        "0044-03-15",
        pytest.param(
            "-0044-03-15",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="Known issue: jdbc-cannot-read-bc-date"),
        ),
    ],
)
def test_hives_jdbc_driver_reads_an_ancient_date(pool, day):
    url = "jdbc:hive2://{host}:{port}/".format(**follower(pool))
    assert "unreadable" not in through_jdbc(pool, "JdbcValue.java", url, f"SELECT DATE '{day}'")


def test_the_statement_that_overfills_a_session_is_blamed(pool):
    noise = "SELECT array_join(collect_list(sha2(string(id), 256)), '') FROM range(9000)"
    with connect(pool) as connection, pytest.raises(hive.OperationalError) as failure:
        run(connection, f"DECLARE v STRING; SET VAR v = ({noise}); SELECT 1")
    failure.match("Statement 2 of 3 failed.*when compressed")


@pytest.mark.parametrize(
    "sql", ["SELECT sum(amount) FROM sales", "DECLARE n BIGINT; SET VAR n = (SELECT sum(amount) FROM sales); SELECT n"]
)
def test_a_waiting_query_follows_its_pools_folder(tmp_path, sql):
    pool = Cluster(tmp_path)
    pool.command("up", "--dir", pool.file.parent, "--coordinators", 1, "--workers", 1, "--memory", "512m")
    try:
        pool.signal("worker", signal.SIGKILL)
        job = pool.client.submit(sql, tables={"sales": pool.sales}, output="rows:", dialect="spark")
        pool.command("down", "--dir", pool.file.parent)
        pool.file = pool.file.parent.rename(tmp_path / "moved") / pool.file.name
        pool.command("up", "--dir", pool.file.parent, "--state-is-current")

        def end_or_stall():
            status = pool.client.status(job.id)
            return status if status.state.ended or "has no folder" in (status.reason or "") else None

        status = until(end_or_stall)
        assert status.state == State.SUCCEEDED, status.reason
        assert [int(n) for (n,) in pool.client.rows(job.id)] == [23]
        assert not (tmp_path / "cluster").exists()
    finally:
        pool.command("down", "--dir", pool.file.parent)


def test_dbts_comment_in_a_string_marks_no_retry(pool):
    connection = connect(pool)
    run(connection, "CREATE TABLE quoted (text STRING)")
    for cursor in [start(connection, f"insert into quoted select 'it\\'s {FROM_DBT}'") for _ in range(2)]:
        end_of(cursor, 0)
    assert run(connection, "SELECT count(*) FROM quoted") == [(2,)]


def test_a_copy_of_a_numbered_call_gets_the_first_reply(pool):
    connection = connect(pool, "http")
    run(connection, "CREATE TABLE copied (n INT)")
    cursor = connection.cursor()
    cursor.execute("SELECT id FROM range(3)")
    fetch = TFetchResultsReq(cursor._operationHandle, maxRows=2)
    for number, rows in (1, [0, 1]), (1, [0, 1]), (2, [2]), (2, [2]):
        connection.client._seqid = number
        assert connection.client.FetchResults(fetch).results.columns[0].i64Val.values == rows
    insert = TExecuteStatementReq(connection.sessionHandle, "INSERT INTO copied VALUES (1)")
    for number in 3, 3, 4:
        connection.client._seqid = number
        assert connection.client.ExecuteStatement(insert).status.statusCode == TStatusCode.SUCCESS_STATUS
    for connection.client._seqid in range(5, 99):
        connection.client.FetchResults(fetch)
    for connection.client._seqid in 3, 4:
        connection.client.send_ExecuteStatement(insert)
        assert connection._transport.code == 400
    assert run(connect(pool), "SELECT count(*) FROM copied") == [(2,)]


def test_dbts_retry_is_known_by_a_comment_at_its_end(pool):
    connection = connect(pool, "http")
    run(connection, "CREATE TABLE appended (n INT)")
    for cursor in [start(connection, f"insert into appended select 1\n{FROM_DBT}") for _ in range(2)]:
        end_of(cursor, 0)
    assert run(connection, "SELECT count(*) FROM appended") == [(1,)]


@pytest.mark.parametrize("mark", [FROM_DBT, "", "/* 2 * 3 */ -- more\n"])
def test_a_staging_view_with_docs_is_temporary(pool, mark):
    connections = connect(pool), connect(pool)
    for n, connection in enumerate(connections):
        run(connection, f"{mark}create or replace view docs__dbt_tmp (n comment 'a') comment 'b' as select {n}")
    assert [run(connection, "FROM docs__dbt_tmp") for connection in connections] == [[(0,)], [(1,)]]


@pytest.mark.parametrize("transport", ["binary", "http"])
def test_a_revoked_token_fetches_no_more_rows(pool, transport):
    file = pool.folder / f"{transport}.json"
    pool.command("token", "create", transport, "--output", file)
    cursor = connect(pool, transport, json.loads(file.read_text())["token"]).cursor()
    cursor.execute("SELECT id FROM range(5)")
    tokens = json.loads(pool.command("token", "list", "--json"))
    pool.command("token", "revoke", next(token["id"] for token in tokens if token["team"] == transport))
    with pytest.raises(hive.OperationalError, match="UNAUTHENTICATED"):
        cursor.fetchall()


def test_a_socket_that_closes_during_a_call_cancels_its_statement(pool):
    connection = connect(pool)
    pool.hold_work()
    try:
        connection.client.send_ExecuteStatement(TExecuteStatementReq(connection.sessionHandle, "FROM range(9)"))
        job = until(lambda: next((job for job in pool.client.jobs() if not job.state.ended), None))
        connection._transport.close()
        assert pool.client.wait(job.id, timeout_s=20).state is State.CANCELLED
    finally:
        pool.release_work()


@pytest.mark.parametrize("arrived", [False, True])
def test_an_interrupted_submission_is_cancelled_whenever_it_arrives(pool, monkeypatch, arrived):
    client, copies = pool.client, []
    submit = client.submit

    def interrupted(sql, **options):
        copies.append(lambda: submit(sql, **options))
        if arrived:
            copies[0]()
        raise KeyboardInterrupt

    monkeypatch.setattr(client, "submit", interrupted)
    pool.hold_work()
    with pytest.raises(KeyboardInterrupt):
        client.query("FROM range(9)")
    pool.release_work()
    if arrived:
        assert copies[0]().state is State.CANCELLED
    else:
        with pytest.raises(Refused, match="cancelled"):
            copies[0]()


def test_a_statement_that_is_cancelled_with_no_leader_never_runs(pool):
    connection, own = connect(pool), follower(pool)
    run(connection, "CREATE TABLE spared AS SELECT 1 AS n")
    for server in pool.description["sql"]:
        if server != own:
            pool.signal(server["name"], signal.SIGKILL)
    drop = start(connection, '/* {"node_id": "withdrawn"} */ DROP TABLE spared')
    assert drop.poll().operationState == TOperationState.RUNNING_STATE
    drop.cancel()
    drop.poll()
    pool.command("up", "--dir", pool.file.parent)
    assert end_of(drop, 0) == TOperationState.CANCELED_STATE
    assert all(job.name != "withdrawn" for job in pool.client.jobs())
    assert run(connection, "FROM spared") == [(1,)]


def test_a_connection_outlives_the_leader(pool):
    connection = connect(pool)
    run(connection, "CREATE TABLE kept (n INT); DECLARE n INT; SET VAR n = (SELECT count(*) + 5 FROM range(2))")
    run(connection, "CREATE TEMP VIEW seven AS SELECT n AS m")
    pool.hold_work()
    insert = start(connection, "INSERT INTO kept SELECT m FROM seven")
    until(lambda: any(job.state is State.RUNNING for job in pool.client.jobs()))
    pool.signal(pool.leader(), signal.SIGKILL)
    pool.release_work()
    assert ("kept", "default", False) in run(connection, "SHOW TABLES")
    assert end_of(insert) == TOperationState.FINISHED_STATE
    assert run(connection, "SELECT * FROM kept UNION ALL SELECT * FROM seven") == [(7,), (7,)]
    pool.command("up", "--dir", pool.file.parent)


def test_a_pool_with_certificates_serves_both_ports_with_tls(tmp_path):
    pool = TlsPool(tmp_path)
    port, http_port = free_ports(2)
    sql = [{"name": "c2", "port": port, "http_port": http_port}]
    pool.config.write_text(json.dumps(json.loads(pool.config.read_text()) | {"sql": sql}))
    trust = ssl.create_default_context(cafile=pool.file.parent / pool.description["authority"])
    token = pool.description["token"]
    try:
        pool.start()
        secure = TSSLSocket("127.0.0.1", port, ssl_context=trust, validate_callback=lambda *_: None)
        sasl = TSaslClientTransport(
            lambda: hive.get_installed_sasl("", "PLAIN", "hive", "token", token), "PLAIN", secure
        )
        assert run(hive.connect(thrift_transport=sasl), "SELECT 1") == [(1,)]
        # The manual's profile, opened as dbt-spark opens it, but for its host and port.
        profile = dict(re.findall(r"^ {6}(\w+): ([^#\n]*[^#\s])", MANUAL, re.MULTILINE))
        assert (profile["type"], profile["method"]) == ("spark", "http")
        assert {"host", "port", "token", "schema"} <= profile.keys()
        url = f"https://127.0.0.1:{http_port}/sql/protocolv1/o/0/{profile['cluster']}"
        debug = start(over_http(THttpClient(url, ssl_context=trust), token), f"{FROM_DBT}select 1 as id")
        assert (end_of(debug), debug.fetchall()) == (TOperationState.FINISHED_STATE, [(1,)])
    finally:
        pool.kill(*pool.processes)
