#!/usr/bin/env python3
"""Measures the coordinators with jobs that do almost no work, on a local cluster of its own.

It reports a job's latency, the rate of a burst, and the longest wait that a steady client sees
when a coordinator is killed, paused or wiped. Every output is checked.
"""

import argparse
import json
import os
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
sys.path.insert(0, str(ROOT / "clients/python/src"))

from daybreak import Client  # noqa: E402

DAYBREAK = Path(os.environ.get("DAYBREAK", ROOT / "daybreak"))
WAIT_S = 0.5


class Cluster:
    def __init__(self, folder: Path, options: list[str]) -> None:
        self.folder = folder
        self.file = folder / "cluster/cluster.json"
        query = folder / "t.sql"
        query.write_text(f"SELECT * FROM (VALUES {', '.join(f'({i})' for i in range(100))}) AS t(v)")
        subprocess.run([DAYBREAK, "reference", query, "--output", folder / "t.parquet"], check=True)
        self.run("up", *options)
        self.client = Client.from_file(self.file)

    def run(self, command: str, *options: str) -> None:
        subprocess.run([DAYBREAK, command, "--dir", self.file.parent, *options], check=True, capture_output=True)

    def submit(self, number: int) -> str:
        return self.client.submit(
            f"SELECT sum(v) + {number} AS total FROM t",
            tables={"t": self.folder / "t.parquet"},
            output=self.folder / f"out/{uuid.uuid4()}.csv",
            team=f"team{number % 30}",
        ).id

    def finish(self, job: str, number: int) -> None:
        while not (status := self.client.status(job, wait_s=WAIT_S)).state.ended:
            pass
        output = Path(status.check().output)
        if output.read_text() != f"total\n{sum(range(100)) + number}\n":
            raise RuntimeError(f"{output} is wrong")

    def one_job(self) -> float:
        began = time.monotonic()
        self.finish(self.submit(0), 0)
        return time.monotonic() - began

    def coordinators(self) -> list[dict[str, Any]]:
        """The leader comes first."""
        listing = subprocess.check_output([DAYBREAK, "nodes", "--json", "--cluster", self.file])
        leader = next(node["name"] for node in json.loads(listing) if node["leader"])
        nodes = [node for node in json.loads(self.file.read_text())["nodes"] if node["role"] == "coordinator"]
        return sorted(nodes, key=lambda node: node["name"] != leader)


def burst(cluster: Cluster, jobs: int) -> float:
    began = time.monotonic()
    with ThreadPoolExecutor(64) as threads:
        ids = list(threads.map(cluster.submit, range(jobs)))
        list(threads.map(cluster.finish, ids, range(jobs)))
    return jobs / (time.monotonic() - began)


def longest_job_during(cluster: Cluster, fault: Callable[[], None]) -> float:
    with ThreadPoolExecutor(1) as thread:
        happening = thread.submit(fault)
        times = [cluster.one_job()]
        while not happening.done():
            times.append(cluster.one_job())
        happening.result()
    return max(times)


def restart(cluster: Cluster, victims: slice, *, wipe: bool, down_s: float) -> None:
    nodes = cluster.coordinators()[victims]
    for node in nodes:
        os.kill(node["pid"], signal.SIGKILL)
    time.sleep(down_s)
    for node in nodes if wipe else []:
        shutil.rmtree(node["dir"])
    cluster.run("up")
    time.sleep(3)


def pause_leader(cluster: Cluster) -> None:
    pid = cluster.coordinators()[0]["pid"]
    os.kill(pid, signal.SIGSTOP)
    time.sleep(5)
    os.kill(pid, signal.SIGCONT)
    time.sleep(3)


def measure(cluster: Cluster, jobs: int, rounds: int) -> None:
    print(f"first job: {cluster.one_job() * 1000:.0f} ms")
    times = [cluster.one_job() for _ in range(200)]
    print(f"one job at a time: median {statistics.median(times) * 1000:.1f} ms")
    print(f"burst of {jobs}: {burst(cluster, jobs):.0f} jobs/s", flush=True)
    faults: dict[str, Callable[[], None]] = {
        "leader killed": lambda: restart(cluster, slice(1), wipe=False, down_s=4),
        "leader paused": lambda: pause_leader(cluster),
        "follower wiped": lambda: restart(cluster, slice(2, 3), wipe=True, down_s=0.5),
        "all restarted": lambda: restart(cluster, slice(3), wipe=False, down_s=0.5),
        "all wiped": lambda: restart(cluster, slice(3), wipe=True, down_s=0.5),
    }
    for name, fault in faults.items() if rounds else []:
        waits = [longest_job_during(cluster, fault) for _ in range(rounds)]
        print(f"{name}: longest job {', '.join(f'{wait:.2f}' for wait in waits)} s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=5000, help="in the burst")
    parser.add_argument("--rounds", type=int, default=3, help="of each fault")
    parser.add_argument("--dir", type=Path, help="an empty folder to use and keep")
    parser.add_argument("--state", help="the cluster's state store, if not a local folder")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary:
        state = ["--state", options.state] if options.state else []
        shape = ["--workers", "4", "--slots", "2", "--memory", "1g"]
        cluster = Cluster((options.dir or Path(temporary)).resolve(), shape + state)
        try:
            measure(cluster, options.jobs, options.rounds)
        finally:
            cluster.run("down")


if __name__ == "__main__":
    main()
