#!/usr/bin/env python3
"""Times PySpark programs against the Spark Connect server that SPARK_REMOTE names.

    pyspark_speed.py grow SMALL LARGE COPIES TABLE...  copies these freight tables, with new keys and times
    pyspark_speed.py jobs LARGE WORK JOB.py...         runs each as `JOB.py SOURCE TARGET SCHEMA DAY`
    pyspark_speed.py calls LARGE                       DataFrames beside SQL, a long chain, collect, toPandas

After each job it prints a digest of what the job left, which two servers must agree on.
"""

import hashlib
import shutil
import subprocess
import sys
import time
import uuid
from collections.abc import Callable
from pathlib import Path

from pyspark.sql import Column, DataFrame, SparkSession, Window
from pyspark.sql import functions as F

DAY = "2026-03-29"


def grow(spark: SparkSession, small: Path, large: Path, copies: int, tables: list[str]) -> None:
    def copied(frame: DataFrame, count: int, **changes: Column) -> DataFrame:
        many = spark.range(count).toDF("copy").crossJoin(frame)
        return many.withColumns(changes).drop("copy")

    def key(name: str, step: int) -> Column:
        return F.col(name).cast("long") + F.col("copy") * step

    def earlier(name: str) -> Column:
        return F.timestamp_add("SECOND", -F.pmod(F.hash("copy"), F.lit(1000)), name)

    def text(name: str, count: int, separator: str = ",", **changes: Column) -> None:
        if name not in tables:
            return
        frame = spark.read.csv(str(small / name), header=True, sep=separator)
        writer = copied(frame, count, **changes).write.option("ignoreLeadingWhiteSpace", False)
        writer.csv(str(large / name), header=True, sep=separator)

    def parquet(name: str, count: int, *partitions: str, **changes: Column) -> None:
        if name not in tables:
            return
        frame = copied(spark.read.parquet(str(small / name)), count, **changes)
        frame.write.partitionBy(*partitions).parquet(str(large / name), compression="snappy")

    shipment = key("shipment_id", 10_000)
    noise = F.pmod(F.hash("copy", "shipment_id"), F.lit(500))
    charge = (F.col("charge") + noise / 100).cast("decimal(10,2)")
    weight = F.col("weight_kg") + noise / 4
    parquet("shipments", copies, shipment_id=shipment, booked_at=earlier("booked_at"), charge=charge, weight_kg=weight)
    scan = key("scan_id", 100_000)
    parquet("scans", copies, "scan_date", scan_id=scan, shipment_id=shipment, scanned_at=earlier("scanned_at"))
    truck = F.concat_ws("-", "truck_id", F.floor(F.col("copy") / 25))
    parquet("telemetry", copies, truck_id=truck, ts=F.timestamp_add("DAY", -(F.col("copy") % 25), "ts"))
    text("customers.csv", 5 * copies, customer_id=key("customer_id", 100))
    text("customer_updates.csv", 5 * copies, customer_id=key("customer_id", 100))
    text("invoices.csv", copies, "|", shipment_id=shipment)
    if "events.json" in tables:
        events = spark.read.json(str(small / "events.json"))
        copied(events, copies, event_id=F.concat_ws("-", "event_id", "copy")).write.json(str(large / "events.json"))
    for name in ("hubs.csv", "fx.csv"):
        shutil.copy(small / name, large / name)


def digest(frame: DataFrame) -> object:
    """Spark's sums of doubles depend on their order, so those count to six digits."""
    reals = [name for name, kind in frame.dtypes if kind == "double"]
    others = [frame[name].cast("string") for name in frame.columns if name not in reals]
    count, hashes, *sums = frame.agg(F.count("*"), F.bit_xor(F.xxhash64(*others)), *map(F.sum, reals)).collect()[0]
    return count, hashes, [f"{each or 0:.6g}" for each in sums]


def run(spark: SparkSession, large: Path, work: Path, job: Path) -> None:
    schema = f"speed_{uuid.uuid4().hex[:12]}"
    target = work / schema
    target.mkdir(parents=True)
    spark.sql(f"CREATE SCHEMA {schema}")
    began = time.monotonic()
    subprocess.run([sys.executable, job, large, target, schema, DAY], check=True, stdout=subprocess.DEVNULL)
    took = time.monotonic() - began
    tables = sorted(f"{schema}.{row.tableName}" for row in spark.sql(f"SHOW TABLES IN {schema}").collect())
    found = [digest(spark.table(table)) for table in tables]
    for folder in sorted(target.iterdir()):
        form = next((form for form in ("csv", "json") if folder.name.endswith(form)), "parquet")
        found.append(digest(spark.read.format(form).load(str(folder))))
    print(f"{job.stem} {took:.1f} s {hashlib.sha256(repr(found).encode()).hexdigest()[:6]}", flush=True)
    for table in tables:
        spark.sql(f"DROP TABLE {table} PURGE")
    shutil.rmtree(target)


def calls(spark: SparkSession, large: Path) -> None:
    def timed(name: str, work: Callable[[], object]) -> None:
        began = time.monotonic()
        work()
        print(f"{name} {time.monotonic() - began:.2f} s", flush=True)

    def in_frames() -> object:
        by_time = Window.partitionBy("shipment_id").orderBy("scanned_at")
        scans = spark.read.parquet(str(large / "scans")).withColumn("to_hub", F.lead("hub").over(by_time))
        legs = scans.where(F.col("hub") != F.col("to_hub")).join(shipments, "shipment_id")
        return legs.groupBy("carrier", "hub", "to_hub").agg(F.count("*"), F.sum("charge")).collect()

    in_sql = f"""SELECT carrier, hub, to_hub, count(*), sum(charge)
        FROM (SELECT *, lead(hub) OVER (PARTITION BY shipment_id ORDER BY scanned_at) AS to_hub
              FROM parquet.`{large}/scans`) JOIN parquet.`{large}/shipments` USING (shipment_id)
        WHERE hub <> to_hub GROUP BY ALL"""

    def in_steps() -> object:
        by_time = Window.partitionBy("shipment_id").orderBy("scanned_at")
        scans = spark.read.parquet(str(large / "scans"))
        for n in range(1, 5):
            scans = scans.withColumn(f"hub{n}", F.lag("hub", n).over(by_time))
        return scans.groupBy("hub1", "hub2", "hub3", "hub4").count().collect()

    lags = ", ".join(f"lag(hub, {n}) OVER (PARTITION BY shipment_id ORDER BY scanned_at) hub{n}" for n in range(1, 5))
    at_once = f"SELECT *, count(*) FROM (SELECT {lags} FROM parquet.`{large}/scans`) GROUP BY ALL"

    def chain() -> object:
        frame = spark.range(1_000_000)
        for n in range(400):
            frame = frame.withColumn(f"c{n}", F.col(f"c{n - 1}" if n else "id") + 1)
        return frame.agg(F.sum("c399")).collect()

    sys.setrecursionlimit(20_000)
    shipments = spark.read.parquet(str(large / "shipments"))
    flat = shipments.drop("tags", "dims", "attrs")
    in_frames()
    for _ in range(2):
        timed("sql", lambda: spark.sql(in_sql).collect())
        timed("frames", in_frames)
        timed("lags in sql", lambda: spark.sql(at_once).collect())
        timed("lags in frames", in_steps)
    timed("first rows", lambda: shipments.take(20))
    timed("chain", chain)
    timed("collect", flat.where("shipment_id < 3e6").collect)
    timed("toPandas", flat.where("shipment_id < 5e7").toPandas)


def main() -> None:
    spark = SparkSession.builder.getOrCreate()
    match sys.argv[1:]:
        case ["grow", small, large, copies, *tables]:
            grow(spark, Path(small).resolve(), Path(large).resolve(), int(copies), tables)
        case ["jobs", large, work, *jobs]:
            for job in jobs:
                run(spark, Path(large).resolve(), Path(work).resolve(), Path(job))
        case ["calls", large]:
            calls(spark, Path(large).resolve())
        case _:
            sys.exit(__doc__)
    spark.stop()


if __name__ == "__main__":
    main()
