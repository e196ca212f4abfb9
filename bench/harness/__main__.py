"""Time engines in turn on one night, each run on a new cluster, and check every answer."""

import argparse
import json
import os
import shutil
import signal
import statistics
import subprocess
import sys
from dataclasses import asdict, dataclass, replace
from pathlib import Path
from typing import Protocol

from .daybreak import Daybreak
from .model import Faults, Json, Outcome, Pool, Trial, Workload
from .processes import Processes, pinned
from .spark import Spark
from .store import Store

CHECKOUT = Path(__file__).resolve().parent.parent.parent
DAYBREAK = CHECKOUT / "daybreak"
LOSS_SHARES = (0.5, 0.7, 0.85)
WARM_UP_SCALE, WARM_UP_SEED = 1.25, 99_999
SCENARIOS = ("clean", "losses", "pause", "failover")


class Engine(Protocol):
    def run(self, trial: Trial, store: Store, processes: Processes) -> Outcome: ...


@dataclass(frozen=True)
class DuckDb:
    """One process on the pool's cores, on local files, with no store, network or fault tolerance."""

    def run(self, trial: Trial, store: Store, processes: Processes) -> Outcome:
        command = pinned(trial.pool.cores, [DAYBREAK, "bench", "duckdb", trial.workload.folder, trial.folder / "out"])
        figures = json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)
        return Outcome(figures["makespan_s"], {}, {"pool": figures["cpu_s"]})


def engine_named(name: str, args: argparse.Namespace) -> Engine:
    if name == "spark":
        return Spark(args.work / "spark", Path(os.environ["JAVA_HOME"]), ("base", "tuned"))
    if name == "comet":
        return Spark(args.work / "comet", args.jdk17, ("base", "tuned", "comet"))
    if name == "duckdb":
        return DuckDb()
    if name == "daybreak":
        return Daybreak(DAYBREAK)
    return Daybreak(Path(name).resolve() if os.sep in name else checked_out(name, args.work))


def checked_out(commit: str, work: Path) -> Path:
    """The `daybreak` command of another commit of this repository."""
    folder = work / f"commit-{commit}"
    if not folder.exists():
        archive = subprocess.run(["git", "-C", CHECKOUT, "archive", commit], check=True, stdout=subprocess.PIPE)
        folder.mkdir()
        subprocess.run(["tar", "-x", "-C", folder], input=archive.stdout, check=True)
    return folder / "daybreak"


def prepared(work: Path, kind: str, scale: float, seed: int) -> Workload:
    folder = work / f"{kind}-{scale:g}-{seed}"
    if not folder.exists():
        unfinished = work / "preparing"
        shutil.rmtree(unfinished, ignore_errors=True)
        options = ["--workload", kind, "--scale", str(scale), "--seed", str(seed)]
        subprocess.run([DAYBREAK, "bench", "prepare", unfinished, *options], check=True)
        unfinished.rename(folder)
    return Workload(folder)


def faults_of(scenario: str, clean_s: float) -> Faults:
    losses = tuple(share * clean_s for share in LOSS_SHARES)
    return {
        "clean": Faults(),
        "losses": Faults(lose_at_s=losses),
        "pause": Faults(pause_at_s=(clean_s / 2,)),
        "failover": Faults(lose_at_s=losses, kill_leader_at_s=(0.6 * clean_s,)),
    }[scenario]


def measure(engine: Engine, trial: Trial, args: argparse.Namespace) -> Outcome:
    """Run one trial and check its outputs. Its logs stay in its folder."""
    shutil.rmtree(trial.folder, ignore_errors=True)
    (trial.folder / "logs").mkdir(parents=True)
    processes = Processes(trial.folder / "logs")
    try:
        store = Store(processes, trial.pool, args.work / "store")
        store.delete_outputs()
        store.upload(trial.warm_up)
        store.upload(trial.workload)
        if args.store_latency_ms:
            store.add_latency(args.store_latency_ms, DAYBREAK)
        os.sync()
        outcome = engine.run(trial, store, processes)
        store.download_outputs(trial.folder / "out")
        store.delete_outputs()
    finally:
        processes.kill_all()
        shutil.rmtree(trial.folder / "nodes", ignore_errors=True)
    match = "rounded" if args.workload == "tpch" else "exact"
    check = [DAYBREAK, "bench", "check", trial.workload.folder, trial.folder / "out", "--match", match]
    subprocess.run(list(map(str, check)), check=True, stdout=sys.stderr)
    if not args.keep_outputs:
        shutil.rmtree(trial.folder / "out")
    return outcome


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


def parse_args() -> argparse.Namespace:
    def path(text: str) -> Path:
        return Path(text).resolve()

    parser = argparse.ArgumentParser(
        "bench/compare", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    engines = "daybreak, comet, spark, duckdb, a commit of Daybreak, or the path of a `daybreak` command"
    add("engines", nargs="*", default=["daybreak", "comet", "spark", "duckdb"], help=engines)
    add("--work", type=path, default=CHECKOUT / ".build/bench", help="keeps data, jars, logs and runs.jsonl")
    add("--workload", choices=["night", "tpch", "keys", "skew"], default="night")
    add("--scale", type=float, help="1.25 for the night, 10 for TPC-H, 2 for keys, 1 for skew")
    add("--seed", type=int, default=1, help="of the night's data")
    add("--rounds", type=int, default=3, help="0 only prepares the data and the engines")
    add("--faults", nargs="*", choices=SCENARIOS[1:], default=["losses"], help="runs that follow each clean one")
    add("--alone", action="store_true", help="run the jobs one after another")
    add("--store-latency-ms", type=int, default=0, help="added to every store request")
    add("--format", choices=["parquet", "csv"], default="parquet", help="of Daybreak's outputs")
    add("--keep-outputs", action="store_true")
    add("--workers", type=int, default=8)
    add("--slots", type=int, default=2, help="of each worker")
    add("--memory", default="5g", help="of each worker: Spark's heap, Daybreak's whole process")
    add("--pool-cores", default="0-15", help="shared by the workers")
    add("--control-cores", default="16-21", help="shared by the coordinators or driver, and the store")
    add("--port", type=int, default=19000, help="the first of about 40 ports for the store and Spark")
    add("--jdk17", type=path, default=Path("/usr/lib/jvm/java-17-openjdk-amd64"), help="for Comet")
    return parser.parse_args()


def main() -> None:
    args = parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    args.work.mkdir(parents=True, exist_ok=True)
    scale = args.scale or {"night": 1.25, "tpch": 10, "keys": 2, "skew": 1}[args.workload]
    base = Trial(
        workload=prepared(args.work, args.workload, scale, args.seed),
        warm_up=prepared(args.work, "warm_up", min(scale, WARM_UP_SCALE), WARM_UP_SEED),
        pool=Pool(args.workers, args.slots, args.memory, args.pool_cores, args.control_cores, args.port),
        faults=Faults(),
        folder=args.work / "runs",
        output_format=args.format,
        alone=args.alone,
    )
    engines = {name: engine_named(name, args) for name in args.engines}
    for engine in engines.values():
        if isinstance(engine, Spark):
            engine.install()

    runs: list[Json] = []
    for number in range(1, args.rounds + 1):
        for name, engine in engines.items():
            clean_s = 0.0
            for scenario in ["clean", *([] if args.alone or isinstance(engine, DuckDb) else args.faults)]:
                folder = base.folder / f"{Path(name).name}-{scenario}-{number}"
                outcome = measure(engine, replace(base, faults=faults_of(scenario, clean_s), folder=folder), args)
                clean_s = clean_s or outcome.makespan_s
                label = {"engine": name, "scenario": scenario, "workload": base.workload.folder.name}
                runs.append(label | asdict(outcome) | {"small_job_p95_s": outcome.small_job_p95_s})
                with (args.work / "runs.jsonl").open("a") as history:
                    print(json.dumps(runs[-1]), file=history)
                print(f"{name} {scenario}: {outcome.makespan_s:.1f} s {outcome.cpu_s} {outcome.details}", flush=True)
    print(summary(runs))


main()
