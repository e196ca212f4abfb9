"""A run's record, which is a line of runs.jsonl, and the short line that is printed for it."""

import json
import math
import statistics
from collections import Counter
from itertools import zip_longest
from pathlib import Path

from .engine import Outcome
from .nights import SMALL_JOB_SUFFIX
from .pool import Failure, Json, Pool, Role

MOST_PROBLEMS_SHOWN = 3


def figures(pool: Pool, outcome: Outcome, meters: dict[str, Json], timelines: dict[str, Json]) -> Json:
    workers = [meters[host] for host in pool.workers]
    seconds = [timelines[host]["each_second"] for host in pool.workers]
    cpu_s: Counter[str] = Counter()
    for host, meter in meters.items():
        cpu_s[pool.role(host)] += meter["cpu_s"]
    small = [s for name, s in outcome.job_s.items() if name.endswith(SMALL_JOB_SUFFIX)]
    return {
        "makespan_s": outcome.makespan_s,
        "tail_s": outcome.tail_s,
        "small_job_p95_s": p95(small) if small else None,
        "cpu_s": {role: round(s, 1) for role, s in cpu_s.items()},
        "workers": {name: round(sum(meter.get(name, 0) for meter in workers), 1) for name in workers[-1]},
        "each_second": {
            name: [round(sum(all_), 1) for all_ in zip_longest(*(one[name] for one in seconds), fillvalue=0)]
            for name in seconds[0]
        },
        "machines": meters,
        "job_s": outcome.job_s,
        "details": outcome.details,
    }


def combined(parts: list[Json]) -> Json:
    """Of pools that ran at once: the median pool's record, with what was wrong in any, and each one's times."""
    ranked = sorted(parts, key=lambda part: part["makespan_s"])
    times = ("part", "makespan_s", "small_job_p95_s")
    return ranked[len(ranked) // 2] | {
        "problems": [f"pool {part['part']}: {problem}" for part in parts for problem in part["problems"]],
        "pools": [{name: part[name] for name in times} for part in ranked],
    }


def p95(values: list[float]) -> float:
    return sorted(values)[math.ceil(0.95 * len(values)) - 1]


def slowdowns(jobs: list[Json], job_s: dict[str, float], alone_s: dict[str, float]) -> Json:
    ratios = [job_s[job["name"]] / alone_s[job["answer"]] for job in jobs if job["answer"] in alone_s]
    return {"median_slowdown": round(statistics.median(ratios), 2), "p95_slowdown": round(p95(ratios), 2)}


def by_store(jobs: list[Json], job_s: dict[str, float]) -> Json:
    """The times of the jobs that read the first store, which faults strike, and of the others."""
    ended = [job for job in jobs if job["name"] in job_s]
    return {
        "first_store_job_s": [job_s[job["name"]] for job in ended if job["part"] == 0],
        "other_stores_job_s": [job_s[job["name"]] for job in ended if job["part"] != 0],
    }


def against(clean: Json, outcome: Outcome) -> Json:
    """How much longer the same jobs took than in a clean run."""
    jobs = [{"name": name, "answer": name} for name in outcome.job_s]
    each_job = slowdowns(jobs, outcome.job_s, clean["job_s"]) if jobs else {}
    return each_job | {"makespan_slowdown": round(outcome.makespan_s / clean["makespan_s"], 2)}


def line(record: Json) -> str:
    """Its figures are sums over the workers."""
    used, problems = record["workers"], record["problems"]
    parts = [
        f"{record['makespan_s']:.1f} s",
        "WRONG" if problems else "right",
        f"CPU {record['cpu_s'][Role.WORKER]:.0f} s",
    ]
    if len(pools := record.get("pools", [])) > 1:
        parts.append(
            f"the median of {len(pools)} pools, {pools[0]['makespan_s']:.1f} to {pools[-1]['makespan_s']:.1f} s"
        )
    if ideal_s := record.get("ideal_s"):
        parts.append(f"{record['makespan_s'] / ideal_s:.2f} times the ideal of {ideal_s:.1f} s")
    if record["tail_s"] is not None:
        parts.append(f"tail {record['tail_s']:.1f} s")
    if "data_files" in record["details"]:
        parts.append(f"{record['details']['data_files']} files of {record['details']['data_bytes'] / 1e9:.2f} GB")
    if "peer_bytes" in used:
        parts.append(f"peers {used['peer_bytes'] / 1e9:.1f} GB, store {used['store_bytes'] / 1e9:.1f} GB")
    if "disk_reads" in used:
        read, written, peak = (
            used[name] / 1e9 for name in ("disk_read_bytes", "disk_written_bytes", "peak_disk_bytes")
        )
        parts.append(f"disk out {written:.1f} GB, in {read:.1f} GB in {used['disk_reads']} reads, peak {peak:.1f} GB")
    if (account := record["details"].get("account")) and "peer_requests" in account:
        parts.append(f"{account['peer_requests']} requests for {account['peer_blocks']} blocks")
    if account and "leader_bytes" in account:
        parts.append(f"leader {account['leader_bytes'] / 1e6:.0f} MB")
    if account and "admission_s" in account:
        names = ("input_wait", "store_wait", "store_call", "store_queue", "admission", "admission_queue")
        parts.append("waits " + " ".join(f"{name}={account[name + '_s']:.0f}" for name in names))
    if "false_silences" in record:
        parts.append(f"{record['false_silences']} false silences")
    if slot_s := record["details"].get("slot_s"):
        parts.append(f"redone {slot_s['recomputed'] + slot_s['discarded']:.0f} s")
    if (error := record["details"].get("forecast_error")) is not None:
        parts.append(f"forecast {error:+.0%}")
    if "makespan_slowdown" in record["details"]:
        parts.append(f"{record['details']['makespan_slowdown']} times the last clean run")
    if record["faults_planned"]:
        parts.append(f"{len(record['faults'])} of {record['faults_planned']} faults")
    if "+" in record["workload"] and (times := list(record["job_s"].values())):
        parts.append(f"median job {statistics.median(times):.2f} s, longest {max(times):.1f} s")
    for which in ("first_store", "other_stores"):
        if times := record["details"].get(f"{which}_job_s"):
            parts.append(f"{which.replace('_', ' ')}: median {statistics.median(times):.1f} s, last {max(times):.1f} s")
    shown = "".join(f"\n  {problem[:300]}" for problem in problems[:MOST_PROBLEMS_SHOWN])
    return f"{record['engine']} {record['workload']}:{record['scenario']}: {'; '.join(parts)}{shown}"


class History:
    """The records of every run on a pool, oldest first."""

    def __init__(self, file: Path) -> None:
        self.file = file

    def add(self, record: Json) -> None:
        with self.file.open("a") as lines:
            print(json.dumps(record), file=lines)

    def all(self) -> list[Json]:
        return list(map(json.loads, self.file.read_text().splitlines())) if self.file.exists() else []

    def clean_s(self, engine: str, workload: str) -> float:
        if not (clean := self.last_clean(engine, workload)):
            raise Failure(f"No clean run of {workload} on '{engine}' came first. Add one, or give times in s.")
        return float(clean["makespan_s"])

    def last_clean(self, engine: str, workload: str) -> Json | None:
        for run in reversed(self.all()):
            if (run["engine"], run["workload"], run["scenario"]) == (engine, workload, "clean") and not run.get(
                "problems"
            ):
                return run
        return None
