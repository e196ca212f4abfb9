"""Python functions and random values, on a real pool whose sandbox has only mock secrets to find."""

import contextlib
import ctypes
import json
import mmap
import os
import random
import signal
import socket
import subprocess
import sys
import time
import uuid
import zipfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import date, datetime
from decimal import Decimal
from pathlib import Path

import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc
import pytest
from balancer import Balancer
from conftest import Cluster, until
from pyspark import cloudpickle
from pyspark.errors import PySparkException, PythonException
from pyspark.sql import Window
from pyspark.sql import functions as F
from test_connect import connect, down, jobs, rows

# Workers cannot import this file.
cloudpickle.register_pickle_by_value(sys.modules[__name__])
SHAPE = ["--workers", 3, "--slots", 2, "--memory", "512m", "--connect", "--python", sys.executable]


def up(pool):
    pool.command("up", "--dir", pool.file.parent, "--warehouse", pool.folder / "warehouse", *SHAPE)


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    bwrap = [Path(sys.executable).with_name("bwrap"), "--unshare-all", "--ro-bind", "/", "/", "--proc", "/proc", "true"]
    if subprocess.run(bwrap, check=False, user=65534 if os.getuid() == 0 else None).returncode:
        pytest.skip("This machine lets no unprivileged user make namespaces.")
    pool = Cluster(tmp_path_factory.mktemp("pool"))
    up(pool)
    pool.command("down", "--dir", pool.file.parent)
    settings = json.loads((file := pool.file.with_name("pool.json")).read_text())
    settings["workers"] |= {"python_memory": "700m", "python_timeout_s": 15}
    file.write_text(json.dumps(settings))
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("MOCK_SECRET", "hunter2")
        up(pool)
    yield pool
    down(pool)


@pytest.fixture
def spark(pool):
    return connect(Balancer([server["port"] for server in pool.description["connect"]]).port, pool.description["token"])


def call(spark, function, kind="string"):
    return spark.range(1).select(F.udf(function, kind)()).first()[0]


def test_plain_functions_take_and_give_every_type(spark):
    kinds = "a tinyint, b double, c decimal(20,2), d string, e binary, f date, g timestamp_ntz, h array<int>, "
    kinds += "i map<string,bigint>, j struct<k:boolean,l:string>"
    moment = datetime(2026, 1, 2, 3, 4, 5, 6)
    full = (1, -0.5, Decimal("1.25"), "é", b"\0", date(1500, 1, 2), moment, [1, None], {"a": 2}, (True, None))
    given = spark.createDataFrame([full, (None,) * 10], kinds)
    for arrow in (False, True):
        same = [F.udf(lambda v: v, field.dataType, useArrow=arrow)(field.name) for field in given.schema]
        assert rows(given.select(*same)) == rows(given)
    assert given.select(F.udf(lambda v: v)("a")).columns == ["<lambda>(a)"]


def test_a_plain_result_of_another_type_is_null(spark):
    cases = [(1, "double"), ("1", "int"), (True, "string"), (300, "tinyint"), (Decimal("1.005"), "decimal(3,2)")]
    results = [F.udf(lambda value=value: value, kind)() for value, kind in cases]
    assert rows(spark.range(1).select(*results)) == [(None, None, "true", 44, Decimal("1.01"))]


def test_functions_stand_wherever_a_value_can(spark):
    half = F.udf(lambda n: n // 2, "long")
    spark.udf.register("inverse", lambda n: 12 // n, "int")
    numbers = spark.range(5)
    assert rows(numbers.select(half(half("id") + 3)).filter(half("id") > 0)) == [(2,), (2,), (2,)]
    assert sorted(rows(numbers.groupBy(half("id")).agg(half(F.sum("id"))))) == [(0, 0), (1, 2), (2, 2)]
    other = numbers.toDF("other")
    assert numbers.join(other, half("id") == F.col("other")).count() == 5
    assert rows(spark.sql("SELECT sum(inverse(id)) FROM range(5) WHERE id > 0 AND inverse(id) > 3")) == [(22,)]
    assert rows(numbers.select(F.explode(F.udf(lambda n: [n] * n, "array<long>")("id"))).groupBy().count()) == [(10,)]
    assert sorted(rows(other.join(numbers, half("id") == F.col("other"), "anti"))) == [(3,), (4,)]
    with pytest.raises(PySparkException, match="join is not supported"):
        numbers.join(other, half(F.col("id") + F.col("other")) == 1, "left").count()


def test_a_later_step_calls_a_function_anew(spark):
    new_id = F.udf(lambda: str(uuid.uuid4()))
    parts = spark.range(2).withColumn("order", new_id()).crossJoin(spark.range(3)).withColumn("part", new_id())
    assert rows(parts.agg(F.count_distinct("order"), F.count_distinct("part"))) == [(2, 6)]


def test_a_chain_of_functions_is_one_stage(pool, spark):
    @F.pandas_udf("long")
    def doubled(values: pd.Series) -> pd.Series:
        return values * 2

    text = F.udf(lambda n: str(n) * 30)
    chain = spark.range(30_000).withColumn("a", doubled("id")).where("a % 3 = 0").withColumn("b", text("a"))
    chain = chain.withColumn("c", F.udf(lambda b: int(b[: len(b) // 30]), "long")("b"))
    assert rows(chain.agg(F.count_if(F.col("c") == 2 * F.col("id")), F.count("*"))) == [(10_000, 10_000)]
    stages = json.loads(pool.command("status", jobs(pool)[0]["id"], "--json"))["stages"]
    assert sum("Python" in stage["label"] for stage in stages) == 1


def test_a_frame_that_is_used_twice_has_one_answer(spark):
    tagged = spark.range(50).withColumn("tag", F.udf(lambda: str(uuid.uuid4()))())
    assert tagged.join(tagged.groupBy("tag").count(), "tag").count() == 50
    mapped = spark.range(50).mapInPandas(
        lambda frames: (f.map(lambda _: uuid.uuid4().hex) for f in frames), "id string"
    )
    assert mapped.union(mapped).distinct().count() == 50


def test_pandas_and_arrow_functions(spark):
    @F.pandas_udf("long")
    def late(batches: Iterator[pd.Series]) -> Iterator[pd.Series]:
        if all_of := list(batches):
            yield pd.concat(all_of) + 1

    @F.pandas_udf("double")
    def mean(values: pd.Series) -> float:
        return values.mean()

    @F.arrow_udf("long")
    def twice(values: pa.Array) -> pa.Array:
        return pc.multiply(values, 2)

    numbers = spark.range(50_000).withColumn("k", F.col("id") % 3).withColumn("text", F.col("id").cast("string"))
    wrong = (late("id") != F.col("text").cast("long") + 1) | (twice("id") != F.col("id") * 2)
    assert rows(numbers.select(F.count_if(wrong), F.count("*"))) == [(0, 50_000)]
    assert sorted(rows(numbers.limit(6).groupBy("k").agg(mean("id")))) == [(0, 1.5), (1, 2.5), (2, 3.5)]
    odd = numbers.mapInPandas(lambda frames: (frame[frame.id % 2 == 1][["text"]] for frame in frames), "text string")
    assert odd.count() == 25_000
    assert numbers.mapInArrow(lambda batches: batches, numbers.schema).distinct().count() == 50_000


def test_each_group_comes_whole(spark):
    numbers = spark.range(400_000).withColumn("k", F.when(F.col("id") % 2 == 0, F.col("id") % 10))
    sizes = numbers.groupBy("k").applyInPandas(lambda frame: pd.DataFrame({"n": [len(frame)]}), "n long")
    assert sorted(rows(sizes)) == [(40_000,)] * 5 + [(200_000,)]

    def size(frames: Iterator[pd.DataFrame]) -> Iterator[pd.DataFrame]:
        yield pd.DataFrame({"n": [sum(map(len, frames))]})

    assert rows(numbers.groupBy("k").applyInPandas(size, "n long")) == rows(sizes)
    left = spark.createDataFrame([(1, "a"), (1, "b"), (2, "c")], "k int, v string")
    right = spark.createDataFrame([(1, 0.5), (3, 1.5)], "k long, w double")
    both = left.groupBy("k").cogroup(right.groupBy("k"))
    counts = both.applyInPandas(lambda key, a, b: pd.DataFrame([(key[0], len(a), len(b))]), "k int, a int, b int")
    assert sorted(rows(counts)) == [(1, 2, 1), (2, 1, 0), (3, 0, 1)]


def test_the_sandbox_shows_nothing_of_the_pool(pool, spark):
    (secret := pool.folder / "mock-secret").write_text("hunter2")
    listener = socket.create_server(("127.0.0.1", 0))
    port, paths = listener.getsockname()[1], [str(secret), str(pool.file)]

    def look():
        def works(step):
            try:
                step()
                return True
            except OSError:
                return False

        Path("/tmp/left").write_text("mine")
        processes = list(Path("/proc").glob("[0-9]*"))
        seen = {
            "files": any(map(os.path.exists, paths)),
            "environment": "hunter2" in str(os.environ),
            "listener": works(lambda: socket.create_connection(("127.0.0.1", port), 2)),
            "packages can be changed": works(lambda: Path(sys.prefix, "planted").write_text("")),
            "other processes": len(processes) > 2,
        }
        return [name for name, found in seen.items() if found]

    assert call(spark, look, "array<string>") == []
    assert not call(spark, lambda: Path("/tmp/left").exists(), "boolean")


def test_no_function_runs_as_root(pool, spark):
    workers = [node["pid"] for node in pool.description["nodes"] if node["name"].startswith("w")]

    def owners():
        """Of the workers' children, as the machine sees them."""
        found = set()
        for status in Path("/proc").glob("[0-9]*/status"):
            with contextlib.suppress(OSError):
                fields = dict(line.split(":", 1) for line in status.read_text().splitlines())
                if int(fields["PPid"]) in workers and fields["Name"].strip() == "bwrap":
                    found |= set(fields["Uid"].split())
        return found

    with ThreadPoolExecutor() as threads:
        done = threads.submit(call, spark, lambda: time.sleep(3))
        assert until(lambda: owners() or done.done()) == {str(os.getuid() or 65534)}


def raises():
    return {}["no such hub"]


def grows():
    held = [bytearray(1 << 20) for _ in range(500)]
    with ThreadPoolExecutor(4) as threads:
        held += threads.map(bytearray, [1 << 20] * 16)
    try:
        held.append(bytearray(200 << 20))
    except MemoryError as error:
        raise MemoryError("only beyond 700 MiB") from error


@pytest.mark.parametrize(
    ("function", "message"),
    [
        (raises, r"(?s)in raises.*KeyError: 'no such hub'"),
        (lambda: os.abort(), "(?s)ended its process.*Aborted"),
        (lambda: time.sleep(600), "gave nothing for 15 s"),
        (lambda: bytearray(4 << 30), "MemoryError"),
        (grows, "only beyond 700 MiB"),
        (lambda: mmap.mmap(-1, 1 << 20), "Cannot allocate memory"),
        (lambda: 1 / (ctypes.CDLL(None).memfd_create(b"unmapped", 0) + 1), "ZeroDivisionError"),
        (os.fork, "PermissionError"),
        (lambda: subprocess.run([sys.executable], check=False), "PermissionError"),
    ],
)
def test_a_bad_function_fails_only_its_own_job(spark, function, message):
    with pytest.raises(PythonException, match=message):
        call(spark, function)
    assert call(spark, lambda: print("noise") or "well") == "well"


def test_each_row_counts_once_though_workers_and_the_leader_die(pool, spark):
    def slow_id(n):
        time.sleep(0.0001)
        return str(uuid.uuid4())

    count = 300_000
    spark.range(count).withColumn("part", F.col("id") % 24).write.partitionBy("part").saveAsTable("shipments")
    tagged = spark.table("shipments").select("id", F.udf(slow_id)("id").alias("tag"), F.expr("uuid()").alias("drawn"))
    # One answer of the function is both grouped and joined. A mix of two would lose rows.
    tagged.createTempView("tagged")
    query = """SELECT count(*), count(DISTINCT id), sum(n), count(DISTINCT drawn) FROM tagged
        JOIN (SELECT tag, drawn, count(*) n FROM tagged GROUP BY ALL) USING (tag, drawn)"""

    def progress():
        return [job for job in jobs(pool) if job["state"] == "running" and job["splits_done"] > 0]

    with ThreadPoolExecutor() as threads:
        answer = threads.submit(rows, spark.sql(query))
        for victim in (lambda: "worker-1", pool.leader, lambda: "worker-2"):
            until(lambda: progress() or answer.done())
            assert not answer.done(), answer.result()
            pool.signal(victim(), signal.SIGKILL)
            time.sleep(2)
        up(pool)
        assert answer.result() == [(count,) * 4]
    until(lambda: not list(pool.file.parent.glob("state/rows/*")))


def test_a_frame_draws_the_same_in_each_of_its_uses(spark):
    given = spark.range(200).withColumns({"hub": F.col("id") % 3, "spare": F.col("id") * 7})
    stamped = given.select("id", (F.col("hub") + 1).alias("hub"), F.current_timestamp().alias("loaded"))
    halves = [rows(half.select("id")) for half in stamped.randomSplit([1.0, 1.0], 3)]
    assert sorted(halves[0] + halves[1]) == rows(given.select("id"))
    assert [rows(half.select("id")) for half in stamped.cache().randomSplit([1.0, 1.0], 3)] == halves
    stamped.unpersist()

    for key in (F.uuid(), F.expr("uuid()"), F.expr("concat('rand()', rand ( ))")):
        keyed = stamped.withColumn("key", key)
        keys = rows(keyed.select("id", "key"))
        assert keyed.join(keyed, "key").count() == 200
        assert rows(keyed.filter("hub > 0 AND spare >= 0").select("id", "key")) == keys
        assert keyed.join(stamped.withColumn("key", F.expr("uuid()")), "key").count() == 0

    some = given.drop("spare").filter(F.rand(1) < 0.5)
    before = rows(some)
    assert rows(some.filter("spare >= 0")) == before
    given.cache()
    assert rows(some) == before
    assert given.selectExpr("rand()", "uuid() AS key").columns == ["rand()", "key"]


def test_random_values_are_the_references_though_workers_die(pool):
    # The digests keep the job running for some seconds.
    query = """SELECT left(uuid(), 3) u, count(*) n, sum(rand()) r, max(sha2(repeat(uuid(), 30), 512)) d
        FROM range(4000000) TABLESAMPLE (50 PERCENT) GROUP BY 1"""
    (sql := pool.folder / "draws.sql").write_text(query)
    output, expected = pool.folder / "drawn.csv", pool.folder / "expected.csv"
    job = json.loads(pool.command("submit", sql, "--dialect", "spark", "--output", output, "--json"))["id"]
    time.sleep(1)
    pool.signal("worker", signal.SIGKILL)
    assert not output.exists()
    up(pool)
    pool.command("wait", job)
    pool.command("reference", sql, "--dialect", "spark", "--output", expected, "--param", f"daybreak_seed={job}")
    assert output.read_bytes() == expected.read_bytes()


def test_a_result_that_is_no_string_is_printed_as_java_does(spark):
    untyped = F.udf(lambda: ["a", None, True, 1e-5, {"z": 1, "b": 2.5}])
    assert spark.range(1).select(untyped()).first()[0] == "[a, null, true, 1.0E-5, {b=2.5, z=1}]"


def test_a_function_may_hold_megabytes(spark):
    table = random.Random(1).randbytes(5 << 20)
    look_up = spark.udf.register("look_up", lambda n: table[n << 20], "int")
    wanted = [(table[n << 20],) for n in range(5)]
    assert rows(spark.range(5).select(look_up("id"))) == rows(spark.sql("SELECT look_up(id) FROM range(5)")) == wanted


def test_a_value_may_have_16_mib(spark):
    large = F.udf(lambda: "x" * (16 << 20))
    assert spark.range(1).select(F.udf(len, "int")(large())).first()[0] == 16 << 20


def test_a_function_takes_keywords_and_an_aggregate_a_window(spark):
    @F.pandas_udf("double")
    def mean(values: pd.Series) -> float:
        return values.mean()

    minus = F.udf(lambda a, b: a - b, "long")
    last_two = Window.orderBy("id").rowsBetween(-1, 0)
    both = spark.range(3).select(minus(b="id", a=F.lit(5)), mean("id").over(last_two).alias("mean"))
    assert sorted(rows(both)) == [(3, 1.5), (4, 0.5), (5, 0.0)]


def test_a_function_imports_what_its_session_has_added(spark, tmp_path):
    (tmp_path / "rate.txt").write_text("7")
    with zipfile.ZipFile(tmp_path / "own.zip", "w") as archive:
        archive.writestr("tariffs/__init__.py", "BASE = 5")
    spark.addArtifacts(str(tmp_path / "own.zip"), pyfile=True)
    spark.addArtifacts(str(tmp_path / "rate.txt"), file=True)

    def price():
        import tariffs
        from pyspark import SparkFiles

        return tariffs.BASE * int(Path(SparkFiles.get("rate.txt")).read_text())

    assert call(spark, price, "int") == 35
