"""Times the statements of changes.sql on Daybreak and on Spark with Iceberg, and compares the tables that they leave.

It needs Linux and Python's duckdb. Spark runs if $SPARK_JARS has its jars and Iceberg's, and $SPARK_JAVA_HOME a JDK.
Each engine gets the cores that this process may use, and merges on read. A shape's first round is not shown.
"""

import argparse
import os
import re
import subprocess
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

from engines import CORES, Daybreak, cpu_seconds
from inputs import generate

HERE = Path(__file__).resolve().parent
USUAL_CHECK = "sum(id), sum(amount * 100), sum(ascii(status)), sum(length(email) + length(note) + length(token))"
SWEPT_WITHIN_S = 0.2
MODES = "".join(f", 'write.{verb}.mode' = 'merge-on-read'" for verb in ("merge", "update", "delete"))


class Spark:
    def __init__(self, data: Path, home: Path) -> None:
        settings = {
            "master": f"local[{CORES}]",
            "ui.enabled": "false",
            "driver.host": "127.0.0.1",
            "local.dir": home,
            "sql.shuffle.partitions": 2 * CORES,
            "sql.defaultCatalog": "lake",
            "sql.catalog.lake": "org.apache.iceberg.spark.SparkCatalog",
            "sql.catalog.lake.type": "hadoop",
            "sql.catalog.lake.warehouse": home / "warehouse",
        }
        packages = ("java.lang", "java.lang.invoke", "java.nio", "java.util", "sun.nio.ch", "sun.util.calendar")
        self.process = subprocess.Popen(
            [
                *(f"{os.environ['SPARK_JAVA_HOME']}/bin/java", "-Xmx8g", "-XX:+UseParallelGC", "-Xlog:disable"),
                *(f"--add-opens=java.base/{package}=ALL-UNNAMED" for package in packages),
                *(f"-Dspark.{name}={value}" for name, value in settings.items()),
                *("-cp", f"{os.environ['SPARK_JARS']}/*", HERE.parent / "spark/SqlLines.java"),
            ],
            cwd=home,
            env=os.environ | {"SPARK_LOCAL_IP": "127.0.0.1"},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            text=True,
        )
        self.pids = [self.process.pid]
        self.run("CREATE SCHEMA shapes;\nUSE shapes")
        for name in ("orders", "feed", "wide"):
            self.run(f"CREATE TEMPORARY VIEW {name} USING parquet OPTIONS (path '{data / name}')")

    def run(self, sql: str) -> None:
        for statement in sql.splitlines():
            self.answer(statement.removesuffix(";"))

    def answer(self, query: str) -> list[str]:
        assert self.process.stdin and self.process.stdout
        print(query, file=self.process.stdin, flush=True)
        values = []
        while (line := self.process.stdout.readline()) != "\n":
            if not line:
                raise RuntimeError(f"Spark failed at {query}")
            values += line.strip().split(",")
        return values

    def close(self) -> None:
        self.process.communicate()


def measure(engine: Daybreak | Spark, home: Path, block: str) -> tuple[str, list[str]]:
    """Gives a round's figures, and its answer."""
    title, creation, timed = block.split("\n", 2)
    engine.run("DROP TABLE IF EXISTS t PURGE")
    engine.run(creation.replace("{properties}", f"TBLPROPERTIES ('format-version' = '3'{MODES})"))
    before = set((home / "warehouse").rglob("*"))
    cpu, start = cpu_seconds(engine.pids), time.monotonic()
    engine.run(timed)
    wall, cpu = time.monotonic() - start, cpu_seconds(engine.pids) - cpu
    time.sleep(SWEPT_WITHIN_S)
    written = sum(file.stat().st_size for file in set((home / "warehouse").rglob("*")) - before if file.is_file())
    answer = engine.answer(f"SELECT count(*), {title.partition(': ')[2] or USUAL_CHECK} FROM t")
    return f"{wall:.2f}/{cpu:.1f}/{written / 1e6:.0f}", [str(value).split(".")[0] for value in answer]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="keeps the inputs for later runs")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--only", default="", help="a regular expression of names")
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    data = options.folder.resolve() / f"data-{options.seed}-{options.scale:g}"
    if not data.exists():
        generate(data, options.seed, options.scale)

    blocks = {
        block.split()[1].removesuffix(":"): block for block in (HERE / "changes.sql").read_text().split("\n\n")[1:]
    }
    answers: dict[str, list[str]] = {}
    wrong = False
    for start in (Daybreak, Spark) if "SPARK_JARS" in os.environ else (Daybreak,):
        print(f"{start.__name__}: wall seconds / core-seconds / MB written")
        with tempfile.TemporaryDirectory(dir=data.parent) as home, closing(start(data, Path(home))) as engine:
            for name in (each for each in blocks if re.search(options.only, each)):
                runs = [measure(engine, Path(home), blocks[name]) for _ in range(options.rounds)]
                differs = any(answer != answers.setdefault(name, answer) for _, answer in runs)
                wrong |= differs
                print(name, *(figures for figures, _ in runs[1:] or runs), "DIFFERS" * differs, flush=True)
    return int(wrong)


if __name__ == "__main__":
    sys.exit(main())
