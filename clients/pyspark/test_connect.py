"""The real PySpark client, against a real pool."""

import json
import math
import random
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import date, datetime, timedelta
from decimal import Decimal

import grpc
import pandas as pd
import pytest
from balancer import Balancer
from conftest import Cluster, until
from pyspark.errors import AnalysisException, ArithmeticException, PySparkException, UnsupportedOperationException
from pyspark.sql import Observation, Row, SparkSession, Window
from pyspark.sql import functions as F
from tls_pool import TlsPool

# A session that is collected as garbage can deadlock the client.
SESSIONS = []


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    pool = Cluster(tmp_path_factory.mktemp("pool"))
    shape = ["--workers", 2, "--slots", 2, "--memory", "512m", "--warehouse", pool.folder / "warehouse", "--connect"]
    pool.command("up", "--dir", pool.file.parent, *shape)
    yield pool
    down(pool)


def down(pool):
    # As Python exits, the client calls the server of each session that is not stopped, and retries for ten minutes.
    for session in SESSIONS:
        session.stop()
    pool.command("down", "--dir", pool.file.parent)


def connect(port, token):
    SESSIONS.append(SparkSession.builder.remote(f"sc://localhost:{port}/;token={token}").appName("nightly").create())
    return SESSIONS[-1]


@pytest.fixture
def balancer(pool):
    return Balancer([server["port"] for server in pool.description["connect"]])


@pytest.fixture
def spark(pool, balancer):
    return connect(balancer.port, pool.description["token"])


def jobs(pool):
    return json.loads(pool.command("jobs", "--json"))


def rows(frame):
    return [tuple(row) for row in frame.collect()]


def test_a_job_joins_groups_and_writes(pool, spark):
    scans = spark.createDataFrame(
        [(1, "AMS", 5), (1, "OSL", 9), (2, "AMS", 3), (3, None, 4)], "id int, hub string, at int"
    )
    steps = scans.fillna("none").withColumn("step", F.row_number().over(Window.partitionBy("id").orderBy("at")))
    a, b = steps.alias("a"), steps.alias("b")
    legs = a.join(b, (a.id == b.id) & (a.step + 1 == b.step), "left").select(a.hub, (b.at - a.at).alias("took"))
    seen = Observation()
    totals = legs.observe(seen, F.count("took").alias("legs")).groupBy("hub").agg(F.count("*"), F.max("took"))
    totals.toDF("hub", "scans", "longest").write.saveAsTable("legs")

    assert totals.columns == ["hub", "count(1)", "max(took)"]
    assert rows(spark.sql("SELECT * FROM legs WHERE scans >= :least", args={"least": 2})) == [("AMS", 2, 4)]
    assert seen.get == {"legs": 1}
    assert not spark.table("legs").isEmpty()
    assert rows(scans.groupBy("id").pivot("hub").count().where("id = 1")) == [(1, None, 1, 1)]
    assert {job["name"] for job in jobs(pool)} == {"nightly"}


def test_values_come_back_as_they_were_sent_and_in_their_order(spark):
    schema = """n tinyint, real float, cents decimal(30,2), text string, bytes binary, day date, time timestamp_ntz,
        took interval day to second, parts array<struct<a: int, b: map<string, decimal(4,1)>>>, n boolean"""
    full = (9, 1.5, Decimal("-1e25"), "é'\\", b"\0\xff", date(1969, 1, 2), datetime(2026, 3, 29, 2, 30))
    sent = [(*full, timedelta(days=-1, microseconds=1), [Row(a=1, b={"k": Decimal("0.5")}), None], True), (None,) * 10]
    assert rows(spark.createDataFrame(sent[::-1] + sent, schema)) == sent[::-1] + sent


def test_a_filter_sees_a_dropped_column_and_a_self_join_is_ambiguous(spark):
    frame = spark.createDataFrame([(2, "b"), (1, "a"), (3, "c")], "k int, v string")
    assert rows(frame.select("v").where("k < 3").orderBy(frame.k)) == [("a",), ("b",)]
    other = frame.where("k > 2")
    pairs = frame.join(other, frame.k < other.k)
    assert pairs.count() == 2
    with pytest.raises(AnalysisException, match="ambiguous"):
        pairs.select(frame.k).collect()
    with pytest.raises(AnalysisException, match="Give each DataFrame an alias"):
        frame.join(spark.createDataFrame([(1, "z")], "k int, v string"), "k").select("v").collect()


def test_a_view_keeps_the_meaning_of_one_that_is_replaced(spark):
    spark.range(3).createOrReplaceTempView("v")
    spark.table("v").createOrReplaceTempView("copy")
    for _ in range(2):
        spark.table("v").where("id > 0").selectExpr("id - 1 AS id").createOrReplaceTempView("v")
    assert (rows(spark.table("v")), spark.table("copy").count()) == ([(0,)], 3)
    assert [table.name for table in spark.catalog.listTables() if table.isTemporary] == ["copy", "v"]
    spark.sql("CREATE TEMP VIEW follower AS SELECT * FROM v")
    spark.table("follower").createTempView("reader")
    with pytest.raises(UnsupportedOperationException, match="through the SQL view follower"):
        spark.range(9).createOrReplaceTempView("v")


def test_a_checkpoint_outlasts_its_source_and_a_cache_follows_it(spark, monkeypatch):
    # The client gives a checkpoint to its active session, which is the first that a process has made.
    monkeypatch.setattr(type(spark), "active", lambda: spark)
    spark.range(3).write.saveAsTable("source")
    cached = spark.table("source").cache()
    kept = cached
    for _ in range(2):
        kept = kept.select((kept.id + 1).alias("id")).checkpoint()
    kept.write.insertInto("source", overwrite=True)
    assert rows(kept) == rows(cached) == [(2,), (3,), (4,)]
    spark.stop()


def test_a_cache_is_filled_once(pool, spark):
    file = pool.folder / "changing.csv"
    file.write_text("a\nb\n")
    cached = spark.read.csv(str(file)).cache()
    assert cached.count() == 2
    file.write_text("c\n")
    assert rows(cached.select(cached._c0)) == [("a",), ("b",)]
    assert cached.unpersist().count() == 1


def test_a_saved_table_takes_rows_as_one_of_parquet_does(spark):
    frame = spark.createDataFrame([("mon", "OSL")], "day string, hub string")
    frame.write.partitionBy("day").saveAsTable("days", format="parquet")
    spark.sql("INSERT INTO days VALUES ('BGO', 'tue')")
    with pytest.raises(AnalysisException, match="has 2 columns"):
        frame.select("day").write.mode("append").saveAsTable("days", format="parquet")
    assert rows(spark.table("days").select("day", "hub")) == [("mon", "OSL"), ("tue", "BGO")]
    frame.write.partitionBy("day").saveAsTable("in_order")
    frame.withColumn("n", F.lit(1)).writeTo("in_order").option("mergeSchema", True).append()
    frame.write.mode("append").saveAsTable("in_order")
    assert rows(spark.table("in_order")) == [("mon", "OSL", 1), ("mon", "OSL", None), ("mon", "OSL", None)]


@pytest.mark.parametrize("form", ["iceberg", "parquet"])
def test_racing_first_appends_all_land(pool, spark, form):
    def append(n):
        frame = spark.range(n, n + 1).withColumn("day", F.lit("mon"))
        frame.write.mode("append").partitionBy("day").saveAsTable("raced_" + form, format=form)

    def running():
        return sum(job["state"] == "running" and "#" not in job["name"] for job in jobs(pool))

    pool.hold_work()
    with ThreadPoolExecutor() as threads:
        written = threads.map(append, range(3))
        try:
            until(lambda: running() == 3)
        finally:
            pool.release_work()
        list(written)
    assert rows(spark.table("raced_" + form)) == [(n, "mon") for n in range(3)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Known issue: first-appends-race-at-path")
def test_racing_first_appends_at_a_path_all_land(pool, spark):
    def append(n):
        spark.range(n, n + 1).write.saveAsTable("raced_at_path", mode="append", path=str(pool.folder / "raced"))

    pool.command("team", "set", "default", "--folder-outputs")
    pool.hold_work()
    try:
        with ThreadPoolExecutor() as threads:
            writes = [threads.submit(append, n) for n in range(2)]
            try:
                until(lambda: sum(job["state"] == "running" and "#" not in job["name"] for job in jobs(pool)) == 2)
            finally:
                pool.release_work()
    finally:
        pool.command("team", "set", "default", "--no-folder-outputs")
    failed = [n for n in range(2) if writes[n].exception()]
    if sorted(rows(spark.table("raced_at_path"))) != [(n,) for n in range(2) if n not in failed]:
        pytest.fail("The table must have just the rows of the appends that succeeded.")
    assert not failed


def test_large_local_frames_are_uploaded_and_keep_their_order(spark):
    sent = [(n, f"é{n}", Decimal(n) / 100, [Row(a=n), None], {"k": None}) for n in range(20_000, 0, -1)]
    schema = "n int, text string, cents decimal(30,2), parts array<struct<a: int>>, map map<string, int>"
    assert rows(spark.createDataFrame(sent, schema)) == sent
    equal_chunks = pd.DataFrame({"zero": [0.0] * 300_000, "void": None})
    assert rows(spark.createDataFrame(equal_chunks).groupBy("zero", "void").count()) == [(0.0, None, 300_000)]


def test_partitioned_folders_are_written_and_name_their_files(pool, spark):
    pool.command("team", "set", "default", "--folder-outputs")
    try:
        path = str(pool.folder / "partitioned")
        frame = spark.range(4).withColumn("odd", F.col("id") % 2)
        frame.write.partitionBy("odd").parquet(path)
        old = spark.read.parquet(path).select("id", F.regexp_extract(F.input_file_name(), "odd=.", 0))
        assert sorted(rows(old)) == [(n, f"odd={n % 2}") for n in range(4)]
        frame.write.partitionBy("odd").parquet(path, mode="append")
        with pytest.raises(PySparkException, match="has changed since"):
            old.write.parquet(path, mode="overwrite")
        frame.limit(1).write.partitionBy("odd").option("partitionOverwriteMode", "dynamic").parquet(path, "overwrite")
        assert sorted(rows(spark.read.parquet(path).select("id"))) == [(0,), (1,), (1,), (3,), (3,)]
    finally:
        pool.command("team", "set", "default", "--no-folder-outputs")


def test_a_field_that_does_not_fit_is_null_unless_the_mode_says_otherwise(pool, spark):
    file = pool.folder / "misfits.csv"
    file.write_text("+4,n/a,2026/01/02,extra\n1.0,1.005,2026-1-2\n5\n")
    read = spark.read.schema("n int, amount decimal(5,2), day date")
    assert rows(read.csv(str(file))) == [(4, None, None), (None, Decimal("1.01"), date(2026, 1, 2)), (5, None, None)]
    with pytest.raises(PySparkException, match="BAD_DATA"):
        read.csv(str(file), mode="FAILFAST").collect()
    file.write_text('{"n": 1}\n{"n": 2, "am\n')
    assert rows(spark.read.option("header", True).json(str(file), "n int")) == [(1,), (None,)]


@pytest.mark.parametrize(
    ("form", "mode", "columns", "text", "in_spark"),
    [
        ("json", "PERMISSIVE", "id int, items array<struct<n:int>>", '{"id": 1, "items": [{"n":\n', [(None,)]),
        ("csv", "DROPMALFORMED", "id int, n int", "1,2\n3,x\n", [(1,), (3,)]),
    ],
    ids=["json", "csv"],
)
def test_a_record_is_judged_by_the_columns_that_are_read(pool, spark, form, mode, columns, text, in_spark):
    (file := pool.folder / f"unread.{form}").write_text(text)
    assert rows(spark.read.load(str(file), form, columns, mode=mode).select("id")) == in_spark


def test_steps_that_change_no_row_may_read_columns(pool, spark):
    (file := pool.folder / "steps.csv").write_text("1,1,1\n2,x,2\n3,3,x\n4,4,x\n")
    frame = spark.read.csv(str(file), "a int, b int, c int", mode="DROPMALFORMED")
    assert frame.count() == frame.orderBy("c").count() == 4
    assert frame.repartition("b").count() == len(frame.repartition("b").select("a").collect()) == 3
    assert frame.randomSplit([1.0, 0.0], 1)[0].count() == 1
    seen = Observation()
    assert len(frame.observe(seen, F.count("*").alias("rows")).collect()) == seen.get["rows"] == 1
    observed = frame.observe(Observation(), F.count("c")).select("a")
    with pytest.raises(PySparkException, match="line 2.*Cache the DataFrame"):
        observed.collect()
    assert frame.cache().count() == len(observed.collect()) == 1


def test_a_frame_keeps_its_list_of_files(pool, spark):
    path = str(pool.folder / "loaded")
    spark.range(3).write.parquet(path)
    new = spark.range(5).join(spark.read.parquet(path), "id", "left_anti")
    new.write.mode("append").parquet(path)
    assert new.count() == 2


def test_a_cache_follows_an_overwritten_path(pool, spark):
    path = str(pool.folder / "overwritten")
    spark.range(3).write.parquet(path)
    cached = spark.read.parquet(path).cache()
    cached.count()
    spark.range(5).write.mode("overwrite").parquet(path)
    assert cached.count() == 5


def test_a_refresh_lists_again_the_files_of_caches_and_views(pool, spark):
    folder = pool.folder / "growing"
    folder.mkdir()
    (folder / "1.csv").write_text("1\n")
    cached, plain = spark.read.csv(str(folder)).cache(), spark.read.csv(str(folder), sep=";")
    plain.createTempView("plain")
    assert (cached.count(), plain.count()) == (1, 1)
    (folder / "2.csv").write_text("2\n")
    spark.catalog.refreshByPath(str(folder))
    assert (cached.count(), plain.count()) == (2, 1)
    spark.catalog.refreshTable("plain")
    assert plain.count() == 2
    spark.stop()
    assert not list((pool.file.parent / "state" / "session-files").glob(f"*/{spark.session_id}"))


def test_a_sample_with_replacement_repeats_rows(spark):
    drawn = spark.range(20_000).sample(True, 2.0, seed=1)
    assert drawn.columns == ["id"]
    rows_by_copies = dict(rows(drawn.groupBy("id").agg(F.count("*").alias("n")).groupBy("n").count()))
    for copies in (1, 2, 3, 4):
        share = math.exp(-2) * 2**copies / math.factorial(copies)
        assert rows_by_copies[copies] == pytest.approx(20_000 * share, rel=0.1)


def test_types_are_inferred_from_every_row(pool, spark):
    file = pool.folder / "late.csv"
    file.write_text(f"007,1,1,,{'x' * 200}\n" * 100_000 + "8,3000000000,1.5,2026-01-02,x\n")
    frame = spark.read.csv(str(file), inferSchema=True).drop("_c4").distinct()
    assert [kind for _, kind in frame.dtypes] == ["int", "bigint", "double", "date"]
    assert rows(frame) == [(7, 1, 1.0, None), (8, 3_000_000_000, 1.5, date(2026, 1, 2))]


@pytest.mark.parametrize("under", ["", "hub=north"])
def test_a_repeated_header_says_nothing_of_types(pool, spark, under):
    folder = pool.folder / f"joined{len(under)}"
    (folder / under).mkdir(parents=True)
    (folder / under / "a.csv").write_text(",id\n0,9\n,id\n1,10\n")
    frame = spark.read.csv(str(folder), header=True, inferSchema=True)
    assert frame.dtypes[:2] == [("_c0", "int"), ("id", "int")]
    assert rows(frame.selectExpr("max(id)")) == [(10,)]


def test_a_header_in_another_order_counts_as_values(pool, spark):
    (folder := pool.folder / "reordered").mkdir()
    (folder / "a.csv").write_text("id,kg\n1,20\n")
    (folder / "b.csv").write_text("kg,id\n40,3\n50,4\n")
    assert spark.read.csv(str(folder), header=True, inferSchema=True).dtypes == [("kg", "string"), ("id", "string")]


def test_json_with_no_schema_sets_bad_lines_aside(pool, spark):
    (folder := pool.folder / "dirty" / "day=7").mkdir(parents=True)
    (folder / "a.json").write_text('{"id": 1, "none": {}}\n{"id": 2, "p\n[{"id": 2.5}, {"p": {"a b": [1]}}]\n')
    frame = spark.read.json(str(folder.parent))
    assert frame.schema.simpleString() == "struct<_corrupt_record:string,id:double,p:struct<a b:array<bigint>>,day:int>"
    assert rows(frame.selectExpr("count(*)", "sum(id)", "max(_corrupt_record)")) == [(4, 3.5, '{"id": 2, "p')]
    dropping = spark.read.json(str(folder), mode="dropMalformed")
    assert (dropping.columns, dropping.count()) == (["id", "p"], 3)
    with pytest.raises(PySparkException, match="a.json"):
        spark.read.json(str(folder), mode="FAILFAST").collect()
    (folder / "a.json").write_text('[{"id": 1,\n "p": "x"},\n {"id": 2}]')
    assert rows(spark.read.json(str(folder), multiLine=True)) == [(1, "x"), (2, None)]


def test_names_that_differ_in_case_are_not_written_or_replaced(pool, spark):
    with pytest.raises(AnalysisException, match="already exists"):
        spark.sql("SELECT 1 AS a, 2 AS A").write.json(str(pool.folder / "twins"))
    assert rows(spark.range(1).replace(0, 5, subset=["ID"])) == [(0,)]


def test_an_insert_heeds_only_the_sessions_overwrite_mode(spark):
    frame = spark.createDataFrame([(1, "a"), (2, "b")], "n int, part string")
    frame.write.partitionBy("part").saveAsTable("parts")
    frame.limit(1).write.option("partitionOverwriteMode", "dynamic").insertInto("parts", overwrite=True)
    assert rows(spark.table("parts")) == [(1, "a")]


def test_a_union_by_name_matches_the_fields_of_structs(spark):
    one, other = (
        spark.sql(f"SELECT array(named_struct({parts})) AS s") for parts in ("'a', 1, 'b', 2", "'b', 3, 'a', 4")
    )
    assert rows(one.unionByName(other).select(F.inline("s"))) == [(1, 2), (4, 3)]


def test_a_long_chain_runs_and_a_longer_one_is_refused(spark):
    sys.setrecursionlimit(20_000)
    frame = spark.range(2)
    for n in range(400):
        frame = frame.withColumn(f"c{n}", F.col(f"c{n - 1}" if n else "id") + 1)
    assert rows(frame.select("c399")) == [(400,), (401,)]
    for _ in range(700):
        frame = frame.where("true")
    with pytest.raises(PySparkException, match="LIMIT_EXCEEDED"):
        frame.collect()


def test_a_request_that_is_too_large_is_told_so(spark):
    with pytest.raises(PySparkException, match="A request may have 16 MiB"):
        spark.range(1).select(F.lit("x" * (20 << 20))).count()
    assert spark.range(3).count() == 3


def test_the_first_rows_of_a_file_are_its_first_lines(pool, spark):
    (pool.folder / "lines.csv").write_text("c\na\nb\n")
    frame = spark.read.csv(str(pool.folder / "lines.csv")).toDF("line")
    assert (rows(frame), rows(frame.limit(2)), frame.tail(1)) == ([("c",), ("a",), ("b",)], [("c",), ("a",)], [("b",)])
    for number in F.monotonically_increasing_id() + 1, F.row_number().over(Window.orderBy(F.lit(1))):
        assert sorted(rows(frame.withColumn("n", number))) == [("a", 2), ("b", 3), ("c", 1)]


def test_first_rows_read_no_further_than_they_must(pool, spark):
    (pool.folder / "long").mkdir()
    (pool.folder / "long/1.txt").write_text("".join(f"{n}\n" for n in range(3_000_000, 0, -1)))
    (pool.folder / "long/0.txt").write_text("no number\n")
    lines = spark.read.text(str(pool.folder / "long"))
    assert rows(lines.where(F.col("value").cast("int") % 2 == 1).limit(2)) == [("2999999",), ("2999997",)]
    assert not lines.isEmpty()
    sparse = lines.where("value IN ('2999999', '1500000', '7', 'no number')")
    assert rows(sparse.limit(3)) == [("2999999",), ("1500000",), ("7",)]


def test_windows_stand_within_windows_and_beside_other_columns(spark):
    times = [datetime(2026, 3, 29, 10, minute) for minute in (0, 5, 40)]
    frame = spark.createDataFrame([(at,) for at in times], "at timestamp")
    in_turn = Window.orderBy("at")
    gap = F.col("at").cast("long") - F.lag("at").over(in_turn).cast("long")
    frame = frame.withColumn("trip", F.count_if(gap > 600).over(in_turn)).withColumn("w", F.window("at", "30 minutes"))
    assert frame.columns == ["at", "trip", "w"]
    assert rows(frame.orderBy("at").select("trip", F.minute("w.end"))) == [(0, 30), (0, 30), (1, 0)]


def test_fields_are_edited_within_a_lambda(spark):
    frame = spark.sql("SELECT array(named_struct('a', 1, 'b', 2), NULL) AS s")
    edited = F.transform("s", lambda each: each.withField("c", each.a + each.b).dropFields("a"))
    assert frame.select(edited).first()[0] == [Row(b=2, c=3), None]


def test_a_schema_says_which_nested_values_are_never_null(spark):
    field = spark.range(2).agg(F.collect_list(F.struct("id", F.lit(None).alias("none")))).schema[0].dataType
    assert (field.containsNull, [each.nullable for each in field.elementType]) == (False, [False, True])


def test_errors_are_the_usual_exceptions(spark):
    with pytest.raises(AnalysisException) as missing:
        spark.table("absent").count()
    assert missing.value.getCondition() == "TABLE_OR_VIEW_NOT_FOUND"
    with pytest.raises(AnalysisException, match='] There is no column "idd". Did you mean "id"\\?$'):
        spark.range(1).select("idd").collect()
    with pytest.raises(ArithmeticException, match="DIVIDE_BY_ZERO"):
        spark.range(2).select(1 / F.col("id")).collect()
    with pytest.raises(grpc.RpcError, match="A local row may have"):
        spark.createDataFrame([(random.Random(1).randbytes(1 << 20),)])
    with pytest.raises(UnsupportedOperationException, match="Streaming"):
        spark.readStream.format("rate").load().collect()
    with pytest.raises(UnsupportedOperationException, match="caseSensitive"):
        spark.conf.set("spark.sql.caseSensitive", "true")


def test_a_team_reaches_only_what_it_was_granted(pool, balancer, monkeypatch):
    pool.command("token", "create", "sales", "--output", pool.folder / "sales.json")
    token = json.loads((pool.folder / "sales.json").read_text())["token"]
    pool.command("team", "grant", "sales", "--write", pool.folder / "own")
    frame = connect(balancer.port, token).range(2)
    frame.write.csv(str(pool.folder / "own" / "out"))
    with pytest.raises(AnalysisException, match="PATH_ALREADY_EXISTS"):
        frame.write.csv(str(pool.folder / "own" / "out"))
    frame.write.csv(str(pool.folder / "own" / "out"), mode="ignore")
    frame.write.csv(str(pool.folder / "own" / "out"), mode="append")
    assert [file.read_text() for file in (pool.folder / "own" / "out").glob("part-*")] == ["0\n1\n"] * 2
    monkeypatch.setattr(type(frame.sparkSession), "active", lambda: frame.sparkSession)
    assert rows(frame.localCheckpoint().where("id > 0").checkpoint().cache()) == [(1,)]
    with pytest.raises(PySparkException, match="ACCESS_DENIED"):
        frame.write.csv(str(pool.folder / "other"))
    with pytest.raises(PySparkException, match="UNAUTHENTICATED"):
        connect(balancer.port, "mistyped").range(1).collect()


def test_a_write_whose_reply_is_lost_happens_once(pool, balancer, spark):
    write = spark.range(5).write.mode("append")
    spark.range(1).collect()
    for count in (5, 10):  # The first creates the table, so its retry would choose another statement.
        known = {job["id"] for job in jobs(pool)}
        balancer.loses_replies = True
        with ThreadPoolExecutor() as threads:
            written = threads.submit(write.saveAsTable, "once")
            until(lambda known=known: any(job["id"] not in known and job["state"] == "succeeded" for job in jobs(pool)))
            balancer.cut()
            written.result()
        assert spark.table("once").count() == count


def test_a_retry_notes_what_its_first_call_could_not(pool, balancer, spark):
    spark.range(50_000).selectExpr("uuid() AS id").createTempView("drawn")
    known = {job["id"] for job in jobs(pool)}
    with ThreadPoolExecutor() as threads:
        pool.hold_work()
        try:
            cached = threads.submit(spark.sql, "CACHE TABLE drawn")
            until(lambda: {job["id"] for job in jobs(pool)} - known)
            balancer.cut()
            time.sleep(7)  # The first call looks for its client every 5 s.
        finally:
            pool.release_work()
        cached.result()
    assert spark.catalog.isCached("drawn")


def test_a_result_goes_on_at_another_coordinator(balancer, spark):
    seen = []
    for row in spark.range(60_000).select("id", F.repeat(F.md5(F.col("id").cast("string")), 20)).toLocalIterator():
        seen.append(row.id)
        if row.id % 25_000 == 0:
            balancer.cut()
    assert seen == list(range(60_000))


def test_a_lost_session_is_an_error(pool, spark):
    spark.range(1).createTempView("v")
    next((pool.file.parent / "state" / "sessions").glob(f"*/{spark.session_id}")).unlink()
    with pytest.raises(PySparkException, match="SESSION_CHANGED"):
        spark.table("v").collect()


def test_a_program_carries_on_when_its_coordinator_and_leader_dies(pool):
    leader = pool.leader()
    servers = sorted(pool.description["connect"], key=lambda server: server["name"] != leader)
    spark = connect(Balancer([server["port"] for server in servers]).port, pool.description["token"])
    spark.conf.set("spark.sql.session.timeZone", "Asia/Tokyo")
    spark.range(7).select(F.hour(F.timestamp_seconds("id")).alias("hour")).createTempView("hours")
    pool.hold_work()
    with ThreadPoolExecutor() as threads:
        written = threads.submit(spark.table("hours").write.mode("append").saveAsTable, "survivor")
        try:
            until(lambda: any(job["state"] == "running" for job in jobs(pool)))
            pool.signal(leader, signal.SIGKILL)
        finally:
            pool.release_work()
        written.result()
    assert rows(spark.table("survivor").union(spark.table("hours"))) == [(9,)] * 14
    pool.command("up", "--dir", pool.file.parent)


@pytest.mark.parametrize("declared", [False, True])
def test_a_session_is_lost_once_the_state_has_gone_back(pool, balancer, spark, declared):
    folder, backup = pool.file.parent, pool.folder / "backup"
    spark.range(1).createTempView("v")
    shutil.copytree(folder / "state", backup)
    spark.range(2).createOrReplaceTempView("v")
    pool.command("down", "--dir", folder)
    shutil.rmtree(folder / "state")
    backup.rename(folder / "state")
    if declared:
        pool.command("restore", "--dir", folder)
    pool.command("up", "--dir", folder)
    with pytest.raises(PySparkException, match="SESSION_CHANGED"):
        spark.table("v").count()
    assert connect(balancer.port, pool.description["token"]).range(3).count() == 3


def test_a_pool_with_certificates_serves_tls(tmp_path):
    pool = TlsPool(tmp_path, connect=True)
    try:
        pool.start()
        port, token = pool.description["connect"][0]["port"], pool.description["token"]
        environment = {
            "SPARK_REMOTE": f"sc://127.0.0.1:{port}/;use_ssl=true;token={token}",
            "GRPC_DEFAULT_SSL_ROOTS_FILE_PATH": str(pool.file.parent / "ca.pem"),
        }
        job = "import pyspark.sql; print(pyspark.sql.SparkSession.builder.getOrCreate().sql('SHOW SCHEMAS').columns)"
        assert subprocess.check_output([sys.executable, "-c", job], env=environment, text=True) == "['namespace']\n"
    finally:
        pool.kill(*pool.processes)


def test_the_old_parser_of_times_also_reads_files(spark, pool):
    (folder := pool.folder / "old_times" / "night=2026-03-29").mkdir(parents=True)
    (folder / "a.csv").write_text("due,seen\n2026-02-30,2026-03-29\n")
    declared = spark.read.csv(str(folder.parent), "due date, seen date", header=True).select("due")
    assert rows(declared) == [(None,)]
    spark.conf.set("spark.sql.legacy.timeParserPolicy", "LEGACY")
    assert rows(declared) == [(date(2026, 3, 2),)]
    inferred = spark.read.csv(str(folder.parent), header=True, inferSchema=True)
    assert inferred.dtypes == [("due", "string"), ("seen", "string"), ("night", "date")]
    folder.rename(folder.with_name("night=2026-3-9"))
    with pytest.raises(UnsupportedOperationException, match="timeParserPolicy=LEGACY.*night=2026-3-9"):
        spark.read.csv(str(folder.parent)).count()


def test_the_user_is_the_team(pool, balancer):
    pool.command("token", "create", "audit", "--output", file := pool.folder / "audit.json")
    spark = connect(balancer.port, json.loads(file.read_text())["token"])
    spark.range(1).select(F.current_user().alias("who")).createTempView("stamped")
    spark.sql("DECLARE who = session_user()")
    assert rows(spark.table("stamped").cache()) == rows(spark.sql("SELECT session.who")) == [("audit",)]


def test_a_schema_is_spelt_as_in_spark(spark):
    ddl = "`a b` STRUCT<LONGITUDE: DECIMAL(5,1), n: ARRAY<SMALLINT>>,m MAP<STRING, BIGINT>"
    # toDDL itself would take the first session of these tests.
    assert spark._to_ddl(spark.createDataFrame([], ddl).schema) == ddl


def test_a_job_shows_its_steps(spark, pool):
    spark.range(3).createTempView("few")
    spark.range(9).filter("id > 1").join(spark.sql("SELECT id, '$' FROM few"), "id").count()
    sql = pool.client._leader.send("GET", f"/v1/jobs/{jobs(pool)[0]['id']}/detail")["submission"]["sql"]
    assert "'range > filter > join(sql(SELECT id, FROM few)) > aggregate'" in sql


def test_icebergs_own_option_chooses_what_an_overwrite_replaces(spark):
    def kept(write):
        spark.createDataFrame([(1, "a"), (2, "b")], "n int, p string").writeTo("modes").partitionedBy(
            "p"
        ).createOrReplace()
        write(spark.createDataFrame([(3, "b")], "n int, p string").write.mode("overwrite"))
        return rows(spark.table("modes").select("n"))

    assert kept(lambda writer: writer.option("overwrite-mode", "dynamic").insertInto("modes")) == [(1,), (3,)]
    assert kept(lambda writer: writer.option("overwrite-mode", "dynamic").save("modes", "iceberg")) == [(1,), (3,)]
    spark.conf.set("spark.sql.sources.partitionOverwriteMode", "dynamic")
    assert kept(lambda writer: writer.save("modes", "iceberg")) == [(3,)]


def test_totals_follow_a_sorted_report(spark):
    counts = spark.range(20_000).groupBy((F.col("id") % 3).alias("hub")).count().orderBy(F.desc("hub"))
    report = counts.union(counts.agg(F.lit(-1), F.sum("count"))).union(counts.agg(F.lit(7), F.max("count")))
    assert [row.hub for row in report.collect()] == [2, 1, 0, -1, 7]
