"""Times the 25 Spark SQL scripts of NightlyScriptsTest on Daybreak and on Spark with Comet.

The engines take turns on the cores that this process may use, so pin it with taskset. In each turn a new
cluster runs all scripts at once as a first night and as a second, and then each alone. Both read and write
local files. At the end Spark compares the tables that they left. Where they differ, Spark without Comet decides.
"""

import argparse
import json
import os
import re
import shutil
import statistics
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Protocol

from .node import output_of
from .pool import CHECKOUT, Failure, Json
from .spark_engine import COMET_HEAP_SHARE, JDK17, SPARK_FILES, install

RESOURCES = CHECKOUT / "reference/src/test/resources/dev/daybreak/reference/spark"
TEST_SCALE = 0.002  # That of the sizes in nightly-inputs.sql.
FIXED_TABLES = ("hubs", "fx_rates", "rate_cards")
NIGHTS = ("first night", "second night")
CORES = len(os.sched_getaffinity(0))


@dataclass(frozen=True)
class Script:
    file: Path

    def parameters(self) -> dict[str, str]:
        header = re.match(r"-- params:(.*)", self.file.read_text())
        return dict(word.split("=", 1) for word in header[1].split()) if header else {}

    def statements(self) -> list[str]:
        settings = [f"SET {name}={value}" for name, value in self.parameters().items()]
        return settings + self.file.read_text().split(";\n")[:-1]


class Engine(Protocol):
    pids: list[int]

    def clear(self) -> None: ...

    def run(self, scripts: list[Script]) -> list[float]:
        """Runs them all at once, and gives the seconds of each."""


def generate(data: Path, scale: float, seed: int) -> None:
    import duckdb

    def sized(macro: re.Match[str]) -> str:
        rows = int(macro[2]) if macro[1] in FIXED_TABLES else round(int(macro[2]) * scale / TEST_SCALE)
        return f"{macro[1]}_rows() AS {rows}"

    partial = data.with_name("partial")
    shutil.rmtree(partial, ignore_errors=True)
    partial.mkdir(parents=True)
    sql = re.sub(r"(\w+)_rows\(\) AS (\d+)", sized, (RESOURCES / "nightly-inputs.sql").read_text())
    duckdb.execute(sql.replace("{seed}", str(seed)).replace("{dir}", str(partial)))
    partial.rename(data)


def inputs_in(data: Path) -> dict[str, str]:
    return {table.stem: str(table) for table in data.iterdir()}


def cpu_s(pids: list[int]) -> float:
    stats = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids)
    return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")


class Daybreak:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.folder: Path = options.folder / "daybreak"
        self.pids: list[int] = []

    def command(self, *words: object) -> None:
        output_of(
            [self.options.daybreak, *words], os.environ | {"DAYBREAK_CLUSTER": f"{self.folder}/pool/cluster.json"}
        )

    @contextmanager
    def running(self) -> Iterator[Engine]:
        pool = self.folder / "pool"
        shutil.rmtree(self.folder, ignore_errors=True)
        try:
            size = ["--workers", 1, "--slots", CORES, "--memory", f"{self.options.memory_gb}g"]
            self.command("up", "--dir", pool, *size, "--warehouse", self.folder / "warehouse")
            self.pids = [node["pid"] for node in json.loads((pool / "cluster.json").read_text())["nodes"]]
            yield self
        finally:
            self.command("down", "--dir", pool)

    def clear(self) -> None:
        self.command("sql", "--dialect", "spark", "DROP SCHEMA IF EXISTS out CASCADE; CREATE SCHEMA out")

    def run(self, scripts: list[Script]) -> list[float]:
        plan, report = self.folder / "night.json", self.folder / f"{scripts[0].file.stem}-{len(scripts)}.json"
        jobs = [
            {"name": each.file.stem, "team": each.file.stem[:3], "sql": str(each.file), "params": each.parameters()}
            | {"submit_at_s": 0, "dialect": "spark"}
            for each in scripts
        ]
        tables = {name: Path(path).name for name, path in inputs_in(self.options.data).items()}
        plan.write_text(json.dumps({"tables": tables, "jobs": jobs}))
        self.command("night", plan, "--data", self.options.data, "--output", self.folder / "none", "--report", report)
        ends = {job["name"]: job["finished_s"] for job in json.loads(report.read_text())["jobs"]}
        return [ends[each.file.stem] for each in scripts]


class Comet:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.folder: Path = options.folder / "comet"
        self.pids: list[int] = []

    def java_command(self) -> list[str]:
        install(self.options.comet, with_comet=True)
        memory_mb = self.options.memory_gb << 10
        heap_mb = round(memory_mb * COMET_HEAP_SHARE)
        written = "".join((SPARK_FILES / f"{name}.conf").read_text() for name in ("comet", "scripts")).format(
            heap="", off_heap=f"{memory_mb - heap_mb}m", cores=CORES, partitions=2 * CORES, folder=self.folder
        )
        settings = [line.replace(" ", "=", 1) for line in written.splitlines() if line.startswith("spark.")]
        opened = ("java.lang", "java.lang.invoke", "java.nio", "java.util", "sun.nio.ch", "sun.util.calendar")
        return [
            f"{os.environ.get('JDK17', JDK17)}/bin/java",
            *(f"-Xms{heap_mb}m", f"-Xmx{heap_mb}m", "-XX:+UseParallelGC", "-XX:ReservedCodeCacheSize=512m"),
            *("-Xlog:disable", "-Dfile.encoding=UTF-8", f"-Djava.io.tmpdir={self.folder}"),
            *(f"--add-opens=java.base/{package}=ALL-UNNAMED" for package in opened),
            *(f"-D{setting}" for setting in [*settings, *self.options.conf]),
            *("-cp", f"{self.options.comet}/jars/*"),
            str(SPARK_FILES / "ScriptNight.java"),
        ]

    @contextmanager
    def running(self) -> Iterator[Engine]:
        self.folder.mkdir(parents=True, exist_ok=True)
        env, pipe = os.environ | {"SPARK_LOCAL_IP": "127.0.0.1"}, subprocess.PIPE
        with (
            (self.folder / "log").open("w") as log,
            subprocess.Popen(
                self.java_command(), env=env, cwd=self.folder, stdin=pipe, stdout=pipe, stderr=log, text=True
            ) as process,
        ):
            self.process, self.pids = process, [process.pid]
            try:
                yield self
            finally:
                process.terminate()

    def ask(self, request: Json) -> Any:
        assert self.process.stdin and self.process.stdout
        print(json.dumps(request), file=self.process.stdin, flush=True)
        if not (reply := self.process.stdout.readline()):
            raise Failure(f"Spark stopped. See {self.folder}/log.")
        return json.loads(reply)

    def clear(self) -> None:
        shutil.rmtree(self.folder / "warehouse", ignore_errors=True)
        (self.folder / "warehouse/out").mkdir(parents=True)

    def run(self, scripts: list[Script]) -> list[float]:
        request = {"tables": inputs_in(self.options.data), "scripts": [each.statements() for each in scripts]}
        return list(self.ask(request))


def turn(engine: Engine, scripts: list[Script], alone: bool) -> Iterator[Json]:
    def timed(what: str, together: list[Script]) -> Json:
        before = cpu_s(engine.pids)
        return {"what": what, "s": round(max(engine.run(together)), 2), "cpu_s": round(cpu_s(engine.pids) - before, 2)}

    for night in NIGHTS:
        engine.clear()
        yield timed(night, scripts)
    if alone:
        engine.clear()
        for script in scripts:
            yield timed(script.file.stem, [script])


def print_table(runs: list[Json]) -> None:
    print("| Medians | Daybreak, s | CPU, s | Comet, s | CPU, s | Ratio |\n|---|--:|--:|--:|--:|--:|")
    for what in dict.fromkeys(run["what"] for run in runs):
        ours, our_cpu, theirs, their_cpu = (
            statistics.median(run[figure] for run in runs if (run["engine"], run["what"]) == (engine, what))
            for engine in ("daybreak", "comet")
            for figure in ("s", "cpu_s")
        )
        print(f"| {what} | {ours:.2f} | {our_cpu:.1f} | {theirs:.2f} | {their_cpu:.1f} | {theirs / ours:.1f} |")


def check_tables(options: argparse.Namespace, scripts: list[Script]) -> None:
    comet = Comet(options)
    with comet.running():
        ours, theirs = (comet.ask({"schema": f"{options.folder}/{e}/warehouse/out"}) for e in ("daybreak", "comet"))
    differing = sorted(name for name in ours | theirs if ours.get(name) != theirs.get(name))
    if not differing:
        print(f"All {len(theirs)} tables agree.")
        return
    changed = {"folder": options.folder / "plain", "conf": [*options.conf, "spark.comet.enabled=false"]}
    plain = Comet(argparse.Namespace(**vars(options) | changed))
    with plain.running():
        plain.clear()
        plain.run([script for script in scripts if any(name in script.file.read_text() for name in differing)])
        right = plain.ask({"schema": f"{plain.folder}/warehouse/out"})
    if wrong := [name for name in differing if ours.get(name) != right.get(name)]:
        raise Failure(f"These tables differ from Spark's: {', '.join(wrong)}.")
    print(f"Comet differs in {', '.join(differing)}. There Daybreak agrees with Spark, and elsewhere with Comet.")


def main() -> None:
    def path(text: str) -> Path:
        return Path(text).absolute()

    parser = argparse.ArgumentParser(prog="bench/compare-scripts", description=__doc__)
    parser.add_argument("--only", choices=["daybreak", "comet"], help="run one engine, and compare nothing")
    parser.add_argument("--scripts", default="", help="a regular expression that picks scripts by name")
    parser.add_argument("--nights-only", action="store_true", help="run no script alone")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--scale", type=float, default=1, help="1 is 20 million rows")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--data", type=path, help="a folder that already has the inputs")
    parser.add_argument("--memory-gb", type=int, default=2 * CORES + 2, help="for each engine")
    parser.add_argument("--folder", type=path, default=CHECKOUT / ".build/scripts")
    parser.add_argument("--daybreak", type=path, default=CHECKOUT / "daybreak", help="its command")
    parser.add_argument("--comet", type=path, default=CHECKOUT / ".build/comet", help="where its jars/ is, or goes")
    parser.add_argument("--conf", action="append", default=[], metavar="NAME=VALUE", help="a setting for Spark")
    options = parser.parse_args()
    options.data = options.data or options.folder / f"data-{options.scale}-{options.seed}"
    if not options.data.exists():
        generate(options.data, options.scale, options.seed)
    scripts = [
        Script(file) for file in sorted(RESOURCES.glob("nightly/*.sql")) if re.search(options.scripts, file.stem)
    ]
    runs = []
    for _ in range(options.rounds):
        for name in [options.only] if options.only else ["daybreak", "comet"]:
            with (Daybreak if name == "daybreak" else Comet)(options).running() as engine:
                for run in turn(engine, scripts, not options.nights_only):
                    runs.append({"engine": name} | run)
                    print(json.dumps(runs[-1]), flush=True)
    if not options.only:
        print_table(runs)
        check_tables(options, scripts)


if __name__ == "__main__":
    try:
        main()
    except Failure as failure:
        sys.exit(f"error: {failure}")
