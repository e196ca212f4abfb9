"""The PySpark programs. One process runs one of them until its input closes, and prints what it sends and hears.

programs.py PROGRAM NAME SEED, with SPARK_REMOTE, STORE and DISK set
"""

import itertools
import json
import os
import random
import sys
import threading
import time
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pandas as pd
from outside import Bucket, Disk, look
from pyspark.errors import PySparkException
from pyspark.sql import Column, DataFrame
from pyspark.sql import functions as F
from pyspark.sql.connect.client import DefaultChannelBuilder
from pyspark.sql.connect.client.retries import DefaultPolicy
from pyspark.sql.connect.session import SparkSession

Json = dict[str, Any]
COLUMNS = "tag long, id long, n long, token string, p int"
PARTITIONS = 5
# A session that is collected as garbage can deadlock the client.
SESSIONS: list[SparkSession] = []
PRINTING = threading.Lock()


def record(kind: str, **fields: Any) -> None:
    with PRINTING:
        print(json.dumps({"kind": kind, **fields}), flush=True)


def connect(name: str) -> SparkSession:
    """The client's pauses grow to one minute, and gRPC's to two, in which no fault would meet it. One keeps them."""
    eager = name != "object"
    channel = DefaultChannelBuilder(os.environ["SPARK_REMOTE"], [("grpc.max_reconnect_backoff_ms", 1000)] * eager)
    SESSIONS.append(spark := SparkSession.builder.channelBuilder(channel).appName(name).create())
    if eager:
        spark.client.set_retry_policies([DefaultPolicy(max_retries=600, max_backoff=1000)])
    return spark


def heard(call: Callable[[], Any]) -> Json:
    began = time.time()
    try:
        return {"got": call(), "s": round(time.time() - began, 2)}
    except PySparkException as error:
        return {"error": f"{type(error).__name__}: {error}"[:900], "s": round(time.time() - began, 2)}


def rows(frame: DataFrame) -> list[list[Any]]:
    return sorted(map(list, frame.collect()))


def token(how: str) -> Column:
    """A value that differs each time that it is computed."""
    match how:
        case "uuid":
            return F.expr("uuid()")
        case "rand":
            return F.md5(F.rand().cast("string"))
        case "pandas":
            return F.pandas_udf(lambda ids: ids.map(lambda _: str(uuid.uuid4())), "string")("id")
        case _:
            return F.udf(lambda _: str(uuid.uuid4()), "string", useArrow=how == "arrow")("id")


TOKENS = ("uuid", "rand", "plain", "arrow", "pandas")


class Place:
    """Two sessions race to write one table or folder, while a third and an outsider read it."""

    modes: tuple[str, ...]
    writers = 2

    def __init__(self, name: str, rng: random.Random) -> None:
        self.name, self.rng, self.tags = name, rng, itertools.count(1)
        self.sessions = [connect(name) for _ in range(3)]
        self.present: list[int] = []

    def send(self, spark: SparkSession, frame: DataFrame, write: Json) -> None:
        raise NotImplementedError

    def frame(self, spark: SparkSession) -> DataFrame:
        raise NotImplementedError

    def look(self) -> Json:
        return {}

    def draw(self, mode: str) -> Json:
        rng = self.rng
        return {
            "mode": mode,
            "tag": next(self.tags),
            "partitions": rng.sample(range(PARTITIONS), 3),
            "rows": rng.choice([10, 3000, 3000, 40_000]),
            "source": rng.choice(["local", "shuffled", *TOKENS]),
            "way": rng.randrange(3),
            "target": rng.choice(self.present or [0]),
            "poisoned": bool(self.present) and rng.random() < 0.08,
            "interrupted_after": rng.expovariate(1) if self.present and rng.random() < 0.15 else None,
        }

    def source(self, spark: SparkSession, write: Json) -> DataFrame:
        count = write["rows"]
        if write["source"] == "local":
            ids = spark.createDataFrame(pd.DataFrame({"id": range(count), "token": "x" * 20}))
        elif write["source"] == "shuffled":
            ids = spark.range(3 * count).groupBy((F.col("id") % count).alias("id")).agg(F.lit("x").alias("token"))
        else:
            ids = spark.range(count).withColumn("token", token(write["source"]))
        if write["poisoned"]:
            ids = ids.withColumn("id", F.udf(lambda i: i // (i != count - 1), "long")("id"))
        partition = F.explode(F.array(*map(F.lit, write["partitions"])))
        return ids.select(
            F.lit(write["tag"]).cast("long").alias("tag"),
            "id",
            F.lit(1).cast("long").alias("n"),
            "token",
            partition.alias("p"),
        )

    def write(self, spark: SparkSession, write: Json) -> Json:
        interrupter = threading.Timer(write["interrupted_after"] or 0, spark.interruptAll)
        if write["interrupted_after"]:
            interrupter.start()
        outcome = heard(lambda: self.send(spark, self.source(spark, write), write))
        interrupter.cancel()
        if write["interrupted_after"]:
            interrupter.join()
        return write | outcome

    def read(self, spark: SparkSession, after_s: float = 0) -> Json:
        time.sleep(after_s)
        return heard(lambda: rows(self.frame(spark).groupBy("p", "tag").agg(F.count("*"), F.sum("id"), F.sum("n"))))

    def step(self) -> None:
        modes = [self.rng.choice(self.modes) if self.present else "append" for _ in range(self.writers)]
        looks, reads = [], []
        with ThreadPoolExecutor() as threads:
            writes = [threads.submit(self.write, self.sessions[i], self.draw(mode)) for i, mode in enumerate(modes)]
            if self.present:
                reads.append(threads.submit(self.read, self.sessions[2], self.rng.expovariate(0.7)))
            while not all(write.done() for write in writes):
                if (seen := self.look()).get("whole") and seen["rows"] not in looks:
                    looks.append(seen["rows"])
                time.sleep(0.05)
        outside, after = self.look(), self.read(self.rng.choice(self.sessions))
        self.present = [row[1] for row in after.get("got", [])]
        record(
            "race",
            place=self.name,
            writes=[write.result() for write in writes],
            reads=[read.result() for read in reads],
            looks=looks,
            outside=outside,
            after=after,
        )


class Table(Place):
    modes = ("append", "append", "append", "overwrite", "dynamic", "where", "replace", "merge", "merge", "delete")

    def __init__(self, name: str, rng: random.Random) -> None:
        super().__init__(name, rng)
        self.table = f"{name}.t"

    def frame(self, spark: SparkSession) -> DataFrame:
        return spark.table(self.table)

    def send(self, spark: SparkSession, frame: DataFrame, write: Json) -> None:
        table = self.table
        match write["mode"], write["way"] if self.present else 0:
            case "append", 0:
                frame.write.mode("append").partitionBy("p").saveAsTable(table)
            case "append", 1:
                frame.write.insertInto(table)
            case "append", _:
                frame.writeTo(table).append()
            case "overwrite", 0:
                frame.writeTo(table).overwrite(F.lit(True))
            case "overwrite", _:
                frame.write.insertInto(table, overwrite=True)
            case "dynamic", _:
                frame.writeTo(table).overwritePartitions()
            case "where", _:
                frame.writeTo(table).overwrite(F.col("p").isin(write["partitions"]))
            case "replace", 0:
                frame.writeTo(table).partitionedBy("p").createOrReplace()
            case "replace", _:
                frame.write.mode("overwrite").partitionBy("p").saveAsTable(table)
            case "merge", _:
                same = F.expr(f"t.tag = {write['target']} AND t.p = s.p AND t.id = s.id")
                frame.alias("s").mergeInto(table, same).whenMatched().update({"n": F.expr("t.n + 1")}).merge()
            case _:
                spark.sql(f"DELETE FROM {table} WHERE tag = {write['target']} AND p = {write['partitions'][0]}")


class Folder(Place):
    modes = ("append", "append", "append", "overwrite", "dynamic", "dynamic", "ignore", "error")
    partitioned = True

    def __init__(self, name: str, rng: random.Random) -> None:
        super().__init__(name, rng)
        self.format = rng.choice(["parquet", "csv", "json"])
        self.store = (
            Disk(f"{os.environ['DISK']}/{name}") if name.startswith("disk") else Bucket(os.environ["STORE"], name)
        )

    def frame(self, spark: SparkSession) -> DataFrame:
        return spark.read.schema(COLUMNS).format(self.format).option("header", True).load(self.store.url)

    def look(self) -> Json:
        return look(self.store, self.format, self.partitioned)

    def send(self, spark: SparkSession, frame: DataFrame, write: Json) -> None:
        writer = frame.write.format(self.format).option("header", True)
        if write["mode"] == "dynamic":
            writer = writer.option("partitionOverwriteMode", "dynamic")
        writer = writer.partitionBy("p") if self.partitioned else writer
        writer.mode(write["mode"].replace("dynamic", "overwrite")).save(self.store.url)


class OneObject(Folder):
    """Of a team that may not write folders. The loser of a race for the object would be refused."""

    modes, partitioned, writers = ("overwrite", "overwrite", "overwrite", "ignore", "error"), False, 1

    def draw(self, mode: str) -> Json:
        return super().draw(mode if self.present else "overwrite")


class Session:
    """Changes its settings, views, variables and functions, some in ways that must not be repeated."""

    def __init__(self, name: str, rng: random.Random) -> None:
        self.name, self.rng, self.number = name, rng, 0
        self.begin()

    def begin(self) -> None:
        self.number += 1
        self.spark = connect(self.name)
        self.spark.sql("DECLARE total = 0")
        self.change("variable", "set", 0, lambda: None)

    def change(self, part: str, how: str, value: int | None, call: Callable[[], Any]) -> None:
        record("change", session=f"{self.name}/{self.number}", part=part, how=how, value=value, **heard(call))

    def step(self) -> None:
        spark, rng, value = self.spark, self.rng, self.rng.randrange(1, 1000)
        one, has_view = spark.range(value, value + 1), spark.catalog.tableExists("v")
        record("recall", session=f"{self.name}/{self.number}", part="has view", got=has_view)
        changes = [
            ("setting", "set", value, lambda: spark.conf.set("team.mark", value)),
            ("variable", "add", value, lambda: spark.sql(f"SET VAR total = total + {value}") and None),
            ("function", "set", value, lambda: spark.udf.register("mark", lambda: value, "long") and None),
            ("view", "set", value, lambda: (one.createOrReplaceTempView if has_view else one.createTempView)("v")),
        ]
        if has_view:
            added = spark.table("v").select((F.col("id") + value).alias("id"))
            changes += [
                ("view", "add", value, lambda: added.createOrReplaceTempView("v")),
                ("view", "drop", None, lambda: spark.catalog.dropTempView("v")),
            ]
        self.change(*rng.choice(changes))
        part, recall = rng.choice(
            [
                ("setting", lambda: int(spark.conf.get("team.mark", "0")) or None),
                ("variable", lambda: spark.sql("SELECT total").first()[0]),
                ("function", lambda: spark.sql("SELECT mark()").first()[0]),
                ("view", lambda: spark.table("v").first()[0]),
            ]
        )
        record("recall", session=f"{self.name}/{self.number}", part=part, **heard(recall))
        if rng.random() < 0.03:
            spark.stop()
            self.begin()


def digest(frame: DataFrame) -> list[Any]:
    hashed = F.sum(F.xxhash64("id", "token") % 1_000_003)
    return rows(frame.agg(F.count("*"), F.sum("id"), hashed))[0]


class Kept:
    """Keeps frames of random values, and reads them again and again. Some read a table that it then appends to."""

    def __init__(self, name: str, rng: random.Random) -> None:
        self.name, self.rng, self.spark, self.numbers = name, rng, connect(name), itertools.count()
        self.frames: list[tuple[Json, DataFrame]] = []

    def keep(self) -> None:
        rng, spark, number = self.rng, self.spark, next(self.numbers)
        how = rng.choice(["cache", "cache", "checkpoint", "localCheckpoint", "cacheTable"])
        table = f"{self.name}.t{number}" if rng.random() < 0.4 else None
        about = {"frame": f"{self.name}/{number}", "how": how, "table": table, "token": rng.choice(TOKENS)}
        about["rows"] = rng.choice([100, 20_000, 60_000])

        def make() -> None:
            if table:
                spark.range(about["rows"]).write.saveAsTable(table)
            frame = (spark.table(table) if table else spark.range(about["rows"])).withColumn(
                "token", token(about["token"])
            )
            if how == "cacheTable":
                frame.createTempView(f"v{number}")
                spark.catalog.cacheTable(f"v{number}")
            self.frames.append((about, spark.table(f"v{number}") if how == "cacheTable" else getattr(frame, how)()))

        record("keep", **about, **heard(make))

    def step(self) -> None:
        if len(self.frames) < 4:
            return self.keep()
        about, frame = kept = self.rng.choice(self.frames)
        chance = self.rng.random()
        if chance < 0.12:
            self.frames.remove(kept)
            return record("release", frame=about["frame"], **heard(lambda: frame.unpersist() and None))
        if chance < 0.3 and about["table"]:
            more = self.spark.range(about["rows"], about["rows"] + 50)
            about["rows"] += 50
            return record("grow", frame=about["frame"], rows=50, **heard(more.writeTo(about["table"]).append))
        return record("reread", frame=about["frame"], **heard(lambda: digest(frame)))


def doubled(batches: Iterator[pd.DataFrame]) -> Iterator[pd.DataFrame]:
    for batch in batches:
        yield pd.concat([batch, batch])


class Questions:
    """Asks what has one right answer, which the judge works out."""

    def __init__(self, name: str, rng: random.Random) -> None:
        self.rng, self.spark = rng, connect(name)
        self.kinds = ["pages"] if name.startswith("pages") else ["regrouped", "regrouped", "mapped", "split", "seeded"]

    def step(self) -> None:
        rng, kind = self.rng, self.rng.choice(self.kinds)
        ways = {
            "regrouped": TOKENS,
            "mapped": ("mapInPandas", "applyInPandas", "cogroup", "udf"),
            "split": ("randomSplit",),
            "seeded": ("rand", "sample"),
            "pages": ("collect", "toLocalIterator", "toArrow", "toPandas"),
        }
        way, count = rng.choice(ways[kind]), rng.choice([30_000, 100_000])
        record("answer", question=kind, way=way, rows=count, **heard(lambda: getattr(self, kind)(way, count)))

    def regrouped(self, way: str, count: int) -> list[Any]:
        """Each row meets its group's size, which is right only if both sides saw the same values."""
        drawn = self.spark.range(count).withColumn("key", F.substring(token(way), 1, 3))
        sizes = drawn.groupBy("key").agg(F.count("*").alias("size"))
        met = drawn.join(sizes, "key").groupBy("key", "size").agg(F.count("*").alias("n"), F.sum("id").alias("ids"))
        return rows(met.agg(F.sum("n"), F.sum("ids"), F.count_if(F.col("n") != F.col("size"))))[0]

    def mapped(self, way: str, count: int) -> list[Any]:
        """Every row twice."""
        ids = self.spark.range(count).withColumn("key", F.col("id") * F.col("id") % 61)
        schema, groups = "id long, key long", ids.groupBy("key")
        twice = {
            "mapInPandas": lambda: ids.mapInPandas(doubled, schema),
            "applyInPandas": lambda: groups.applyInPandas(lambda group: pd.concat([group, group]), schema),
            "cogroup": lambda: groups.cogroup(groups).applyInPandas(lambda a, b: pd.concat([a, b]), schema),
            "udf": lambda: ids.select(F.explode(F.udf(lambda i: [i, i], "array<long>")("id")).alias("id")),
        }[way]()
        each = twice.groupBy("id").count()
        return rows(each.agg(F.count("*"), F.sum("id"), F.count_if(F.col("count") != 2)))[0]

    def split(self, _: str, count: int) -> list[Any]:
        ids = self.spark.range(2 * count).select((F.col("id") % count).alias("id")).distinct()
        ids = ids.withColumn("loaded", F.current_timestamp())
        parts = [{row.id for row in part.collect()} for part in ids.randomSplit([1.0, 2.0], self.rng.randrange(99))]
        return [sum(map(len, parts)), sum(map(sum, parts)), len(parts[0] & parts[1])]

    def seeded(self, way: str, count: int) -> list[Any]:
        ids = self.spark.range(2 * count).groupBy((F.col("id") % count).alias("id")).count()
        return digest(ids.withColumn("token", F.rand(7)) if way == "rand" else ids.sample(0.3, 7).toDF("id", "token"))

    def pages(self, way: str, count: int) -> list[Any]:
        """The rows fill several responses. Gives how many are out of place, or have another's text."""
        ids = self.spark.range(count).select((F.col("id") * 7919 % count).alias("id"))
        frame = ids.withColumn("text", F.repeat(F.format_string("%08d", "id"), 15)).orderBy("id")
        if way in ("toArrow", "toPandas"):
            got = list((frame.toArrow().to_pandas() if way == "toArrow" else frame.toPandas()).itertuples(index=False))
        else:
            got = [time.sleep(0.3 * (row.id % 10_000 == 0)) or row for row in getattr(frame, way)()]
        wrong = sum(tuple(row) != (place, f"{place:08}" * 15) for place, row in enumerate(got))
        return [len(got), sum(int(row[0]) for row in got), wrong]


PROGRAMS = {each.__name__: each for each in (Table, Folder, OneObject, Session, Kept, Questions)}


def main(program: str, name: str, seed: str) -> None:
    closed = threading.Thread(target=sys.stdin.read, daemon=True)
    closed.start()
    user = PROGRAMS[program](name, random.Random(f"{seed} {name}"))
    while closed.is_alive():
        user.step()
    for spark in SESSIONS:
        spark.stop()


if __name__ == "__main__":
    main(*sys.argv[1:])
