"""Times scans of each file format in Daybreak and in Spark, on the same cores, and compares their answers.

    python3 bench/compare_formats.py --rows 20000000 --cores 8

Spark writes the files. Both engines stay up, and take turns at each query after one untimed run.
It needs Maven, and a JDK 17 or 21 in SPARK_JAVA_HOME.
"""

import argparse
import json
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).resolve().parent.parent
sys.path.insert(0, str(ROOT / "clients/python/src"))
from daybreak import Client  # noqa: E402

SPARK = "4.1.4"
JARS = (
    f"org.apache.spark:spark-avro_2.13:{SPARK}",
    "io.delta:delta-spark_4.1_2.13:4.4.1",
    "io.delta:delta-storage:4.4.1",
)
FORMATS = ("parquet", "orc", "avro", "delta", "csv", "json", "text")
COLUMNS = "id BIGINT, hub STRING, note STRING, kg INT, price DECIMAL(12, 2), day DATE, ts TIMESTAMP"
NESTED = ", tags ARRAY<INT>, dev STRUCT<os: STRING, build: INT>"
ROWS = """SELECT id, 'hub' || pmod(h, 500) AS hub, if(h % 9 = 0, NULL, hex(h)) AS note, int(pmod(h, 9973)) AS kg,
  CAST(pmod(h, 1000003) / 100 AS DECIMAL(12, 2)) AS price, DATE '2026-01-01' + int(pmod(h, 365)) AS day,
  timestamp_seconds(1767225600 + id) AS ts, array(int(h % 7), int(h % 11)) AS tags,
  named_struct('os', 'os' || pmod(h, 5), 'build', int(pmod(h, 99))) AS dev
  FROM (SELECT id, xxhash64(id, {seed}) AS h FROM range(0, {rows}, 1, 16))"""
QUERIES = {
    "all flat": "SELECT sum(id) a, max(hub) b, sum(length(note)) c, sum(kg) d, sum(price) e, max(day) f,"
    " unix_seconds(max(ts)) g FROM v",
    "two columns": "SELECT max(n) a, count(*) b FROM (SELECT hub, sum(kg) n FROM v GROUP BY hub)",
    "narrow range": "SELECT count(note) a, sum(price) b FROM v WHERE id BETWEEN 1000 AND 9000",
    "nested": "SELECT sum(tags[1]) a, sum(dev.build) b, max(dev.os) c FROM v",
}
LINES = {"lines": "SELECT count(*) a, sum(length(value)) b FROM v"}


def spark_jars(folder: Path) -> str:
    maven = ["mvn", "-q", "-B", f"-DoutputDirectory={folder}"]
    if "SPARK_JARS" not in os.environ:
        pom = ["-f", ROOT / "bench/spark/pom.xml", f"-Dspark.version={SPARK}"]
        subprocess.run([*maven, *pom, "dependency:copy-dependencies"], check=True)
    for jar in JARS:
        subprocess.run([*maven, "dependency:copy", f"-Dartifact={jar}"], cwd=folder.parent, check=True)
    return f"{folder}/*:{os.environ.get('SPARK_JARS', folder)}/*"


def start_spark(scratch: Path, cores: int) -> subprocess.Popen[str]:
    settings = {
        "master": f"local[{cores}]",
        "ui.enabled": "false",
        "sql.session.timeZone": "UTC",
        "sql.shuffle.partitions": cores,
        "sql.extensions": "io.delta.sql.DeltaSparkSessionExtension",
        "sql.catalog.spark_catalog": "org.apache.spark.sql.delta.catalog.DeltaCatalog",
        "databricks.delta.snapshotPartitions": 1,
    }
    java = Path(os.environ.get("SPARK_JAVA_HOME", "/usr/lib/jvm/java-17-openjdk-amd64")) / "bin/java"
    command = [
        java,
        "-Xmx4g",
        "-cp",
        spark_jars(scratch / "jars"),
        *(f"--add-opens=java.base/{each}=ALL-UNNAMED" for each in ("sun.nio.ch", "sun.util.calendar", "java.nio")),
        *(f"-Dspark.{name}={value}" for name, value in settings.items()),
        f"-Dlog4j2.configurationFile={ROOT}/bench/spark/log4j2.properties",
        ROOT / "bench/spark/SqlLines.java",
    ]
    environment = os.environ | {"SPARK_LOCAL_IP": "127.0.0.1"}
    pipe = subprocess.PIPE
    return subprocess.Popen(command, cwd=scratch, env=environment, stdin=pipe, stdout=pipe, text=True)


def ask(spark: subprocess.Popen[str], sql: str) -> str:
    assert spark.stdin and spark.stdout
    print(" ".join(sql.split()), file=spark.stdin, flush=True)
    lines = []
    while (line := spark.stdout.readline()) != "\n":
        if not line:
            sys.exit(f"Spark ended at: {sql}")
        lines.append(line)
    return "".join(lines).strip()


def query(client: Client, sql: str) -> str:
    (row,) = client.query(sql, dialect="spark")
    return ",".join(map(str, row))


def write(spark: subprocess.Popen[str], folder: Path, form: str, rows: str) -> str:
    """Gives the statement that names the files as `v`."""
    if form == "csv":
        rows = f"SELECT * EXCEPT (tags, dev) FROM ({rows})"
    if form == "text":
        rows = f"SELECT concat_ws(' ', ts, hub, note) FROM ({rows})"
    if form == "delta":
        ask(spark, f"CREATE TABLE delta.`{folder}` USING delta AS {rows}")
    else:
        ask(spark, f"INSERT OVERWRITE DIRECTORY '{folder}' USING {form} {rows}")
    columns = {"csv": f"({COLUMNS})", "json": f"({COLUMNS}{NESTED})"}.get(form, "")
    return f"CREATE OR REPLACE TEMPORARY VIEW v {columns} USING {form} OPTIONS (path '{folder}')"


class Engine(NamedTuple):
    run: Callable[[str], str]
    pids: list[int]

    def cpu_s(self) -> float:
        stats = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in self.pids]
        return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def pool_engine(pool: Path, view: str) -> Engine:
    nodes = json.loads((pool / "cluster.json").read_text())["nodes"]
    client = Client.from_file(pool / "cluster.json")
    return Engine(lambda sql: query(client, f"{view}; {sql}"), [node["pid"] for node in nodes])


def race(engines: list[Engine], sql: str, runs: int) -> str:
    seconds: list[list[float]] = [[] for _ in engines]
    cpu_s: list[list[float]] = [[] for _ in engines]
    answers = set()
    for _ in range(runs + 1):
        for engine, times, used in zip(engines, seconds, cpu_s, strict=True):
            before_s, began = engine.cpu_s(), time.monotonic()
            answers.add(engine.run(sql))
            times.append(time.monotonic() - began)
            used.append(engine.cpu_s() - before_s)
    if len(answers) > 1:
        sys.exit(f"The answers to {sql} differ: {answers}")
    return " | ".join(
        f"{statistics.median(times[1:]):.2f} ({max(times[1:]):.2f}) {statistics.median(used[1:]):.1f}"
        for times, used in zip(seconds, cpu_s, strict=True)
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--rows", type=int, default=20_000_000)
    parser.add_argument("--cores", type=int, default=8)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--formats", nargs="+", choices=FORMATS, default=FORMATS)
    parser.add_argument("--daybreak", nargs="+", default=[ROOT / "daybreak"], help="one command, or several to compare")
    args = parser.parse_args()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: args.cores])
    rows = ROWS.format(seed=random.randrange(10**9), rows=args.rows)
    with tempfile.TemporaryDirectory() as name, start_spark(scratch := Path(name), args.cores) as spark:

        def daybreak(n: int, *words: object) -> None:
            subprocess.run([args.daybreak[n], *map(str, words)], stdout=subprocess.DEVNULL, check=True)

        pools = range(len(args.daybreak))
        try:
            for n in pools:
                shape = ("--coordinators", 1, "--workers", 1, "--slots", args.cores, "--memory", "4g")
                daybreak(n, "up", "--dir", scratch / f"pool{n}", *shape)
            print("format | query | Spark: s (worst) CPU s | Daybreak")
            for form in args.formats:
                view = write(spark, scratch / form, form, rows)
                ask(spark, view)
                engines = [Engine(lambda sql: ask(spark, sql), [spark.pid])]
                engines += [pool_engine(scratch / f"pool{n}", view) for n in pools]
                for label, sql in (LINES if form == "text" else QUERIES).items():
                    if (form, label) != ("csv", "nested"):
                        print(f"{form} | {label} | {race(engines, sql, args.runs)}", flush=True)
                subprocess.run(["rm", "-r", scratch / form], check=True)
        finally:
            for n in pools:
                daybreak(n, "down", "--dir", scratch / f"pool{n}")


if __name__ == "__main__":
    main()
