"""Times engines in turn on one workload on loopback, each run on a new cluster, and prints the medians."""

import argparse
import json
import os
import shutil
import statistics
import subprocess
from pathlib import Path

from . import local, spark_engine, store
from .node import output_of
from .pool import CHECKOUT, TOOL, Failure, Json, Layout, Role
from .records import History, line

WARM_UP_SCALE, WARM_UP_SEED = 1.25, 99_999
SCALES = {"night": 1.25, "totals": 5, "deep": 0.5, "long": 0.5, "tpch": 10, "keys": 2, "skew": 1, "writes": 0.3}


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    engines = "daybreak, comet, spark, duckdb, a commit of Daybreak, or the path of a `daybreak` command"
    add("engines", nargs="*", default=["daybreak", "comet", "spark", "duckdb"], help=engines)
    add("--work", type=Path, default=CHECKOUT / ".build/bench", help="keeps data, jars, logs and runs.jsonl")
    add("--workload", choices=SCALES, default="night")
    add("--scale", type=float, help=", ".join(f"{scale} for {kind}" for kind, scale in SCALES.items()))
    add("--seed", type=int, default=1, help="of the data")
    add("--rounds", type=int, default=3, help="0 only prepares the data and the engines")
    add("--faults", nargs="*", default=["losses"], help="runs after each clean one: losses, pause, failover, or faults")
    add("--no-clean", action="store_true", help="make only the runs with faults, whose times must be in seconds")
    add("--one-cluster", action="store_true", help="for a round's clean run and its runs with faults")
    add("--alone", action="store_true", help="run the jobs one after another")
    add("--store-latency-ms", type=int, default=0, help="added to every store request")
    add("--format", choices=["parquet", "csv"], default="parquet", help="of Daybreak's outputs")
    add("--keep-outputs", action="store_true", help="the last run's, in WORK/store0/outputs")
    add("--jdk17", default=spark_engine.JDK17, help="for Comet")


def installation(name: str, work: Path) -> Path:
    if name in ("spark", "comet"):
        spark_engine.install(work / name, with_comet=name == "comet")
        return work / name
    if name in ("daybreak", "duckdb"):
        return TOOL
    return Path(name).resolve() if os.sep in name else checked_out(name, work)


def checked_out(commit: str, work: Path) -> Path:
    """The `daybreak` command of another commit of this repository."""
    folder = work / f"commit-{commit}"
    if not folder.exists():
        archive = subprocess.run(["git", "-C", CHECKOUT, "archive", commit], check=False, stdout=subprocess.PIPE)
        if archive.returncode:
            raise Failure(f"{commit} is neither an engine, a commit nor a path. See --help.")
        folder.mkdir()
        subprocess.run(["tar", "-x", "-C", folder], input=archive.stdout, check=True)
    return folder / "daybreak"


def run_duckdb(pool: local.LocalPool, workload: str, is_rounded: bool) -> Json:
    """One process on the workers' cores, on local files, with no store, network or fault tolerance."""
    source, outputs = pool.folder_of(pool.pool.stores[0]) / "workloads" / workload, pool.folder / "duckdb-outputs"
    cores = ",".join(map(str, pool.pool.cores[pool.pool.workers[0]]))
    figures = json.loads(output_of(["taskset", "-c", cores, TOOL, "bench", "duckdb", source, outputs]))
    problems = store.problems_in(outputs, source, is_rounded)
    shutil.rmtree(outputs)
    record = {"engine": "duckdb", "workload": workload, "scenario": "clean", "problems": problems, "faults_planned": 0}
    measured = {"makespan_s": figures["makespan_s"], "cpu_s": {Role.WORKER: figures["cpu_s"]}, "small_job_p95_s": None}
    return record | measured | {"workers": {}, "job_s": {}, "details": {}}


def summary(runs: list[Json]) -> str:
    lines = ["engine scenario | makespans, s | median | CPU s | small jobs' p95, s | GB between workers"]
    for engine, scenario in dict.fromkeys((run["engine"], run["scenario"]) for run in runs):
        chosen = [run for run in runs if (run["engine"], run["scenario"]) == (engine, scenario)]
        makespans = [run["makespan_s"] for run in chosen]
        cpu_s = statistics.median(sum(run["cpu_s"].values()) for run in chosen)
        p95s = [run["small_job_p95_s"] for run in chosen if run["small_job_p95_s"]]
        moved = [run["details"]["moved_bytes"] for run in chosen if run["details"].get("moved_bytes") is not None]
        lines.append(
            f"{engine} {scenario} | {', '.join(f'{s:.1f}' for s in makespans)} | {statistics.median(makespans):.1f}"
            f" | {cpu_s:.0f} | {f'{statistics.median(p95s):.1f}' if p95s else '-'}"
            f" | {f'{statistics.median(moved) / 1e9:.1f}' if moved else '-'}"
        )
    return "\n".join(lines)


def main(args: argparse.Namespace) -> bool:
    work = args.work.resolve()
    work.mkdir(parents=True, exist_ok=True)
    os.environ.update(JDK17=args.jdk17, KEEP_OUTPUTS="yes" * args.keep_outputs)
    scale = args.scale or SCALES[args.workload]
    writes = args.workload == "writes"
    if writes and set(args.engines) & {"spark", "duckdb"}:
        raise Failure("Only Daybreak and Comet have Iceberg here. Name the engines: daybreak comet.")
    first = ("writes", scale / 10) if writes else ("warm_up", min(scale, WARM_UP_SCALE))
    made = [(args.workload, scale, args.seed), (*first, WARM_UP_SEED)]
    recipes = {f"{kind}-{scale:g}-{seed}": f"{kind},scale={scale:g},seed={seed}" for kind, scale, seed in made}
    workload, warm_up = recipes
    scenarios = ["clean", *([] if args.alone else ["silent" if name == "pause" else name for name in args.faults])]
    scenarios = scenarios[args.no_clean :]
    machines = args.workers, 1, args.slots, args.memory, args.pool_cores, args.control_cores, args.port
    history = History(work / "runs.jsonl")
    earlier = len(history.all())
    certificate = str(work / "settings/store") if args.store_tls else None
    shape = local.Shape(
        Layout.LOOPBACK, *machines, store_latency_ms=args.store_latency_ms, store_certificate=certificate
    )
    with local.started(work, shape) as pool:
        installations = {name: pool.install(installation(name, work)) for name in args.engines}
        pool.load([f"{name}={recipe}" for name, recipe in recipes.items()])
        for name in args.engines * args.rounds:
            os.sync()
            if name == "duckdb":
                history.add(record := run_duckdb(pool, workload, args.workload == "tpch"))
                print(line(record), flush=True)
                all_right = not record["problems"]
            else:
                start = f"{name} {'format=csv' if args.format == 'csv' and name not in ('spark', 'comet') else ''}"
                start += " catalog=iceberg" * writes
                runs = [f"{workload}{'+alone' * args.alone}:{each}" for each in scenarios]
                turns = [f"{start} {warm_up}:warm {each}" for each in ([" ".join(runs)] if args.one_cluster else runs)]
                all_right = pool.run([f"--engine={name}={installations[name]}", *turns])
            if not all_right:
                return False
    print(summary([run for run in history.all()[earlier:] if run["scenario"] != "warm"]))
    return True
