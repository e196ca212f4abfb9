#!/usr/bin/env python3
"""Measures the coordinators with jobs that do almost no work, on a local cluster of its own.

It reports a job's latency, the rate of a burst, and the longest wait that a steady client sees
when a coordinator is killed, paused or wiped. Every output is checked.
"""

import argparse
import http.client
import itertools
import json
import os
import random
import shutil
import signal
import statistics
import subprocess
import tempfile
import threading
import time
import uuid
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

DAYBREAK = Path(os.environ.get("DAYBREAK", Path(__file__).resolve().parent.parent / "daybreak"))
WAIT_MS = 500


class Cluster:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.local = threading.local()
        self.turn = 0
        self.timeout_s = 30.0
        self.file: dict[str, Any] = {}
        query = folder / "t.sql"
        query.write_text(f"SELECT * FROM (VALUES {', '.join(f'({i})' for i in range(100))}) AS t(v)")
        subprocess.run([DAYBREAK, "reference", query, "--output", folder / "t.parquet"], check=True)

    def run(self, command: str, *options: str) -> None:
        line = [str(DAYBREAK), command, "--dir", str(self.folder / "cluster"), *options]
        subprocess.run(line, check=True, capture_output=True)
        self.file = json.loads((self.folder / "cluster/cluster.json").read_text())

    def call(self, method: str, path: str, body: object = None) -> Any:
        """Goes from coordinator to coordinator until the leader answers."""
        give_up = time.monotonic() + 120
        while time.monotonic() < give_up:
            turn = self.turn
            if getattr(self.local, "turn", None) != turn:
                address = self.file["coordinators"][turn % 3].removeprefix("http://")
                self.local.link = http.client.HTTPConnection(address, timeout=self.timeout_s)
                self.local.turn = turn
            try:
                headers = {"Authorization": f"Bearer {self.file['token']}"}
                content = None if body is None else json.dumps(body).encode()
                self.local.link.request(method, path, content, headers)
                reply = self.local.link.getresponse()
                answer = json.load(reply)
            except (OSError, http.client.HTTPException):
                pass
            else:
                if reply.status == http.HTTPStatus.OK:
                    return answer
                if reply.status != http.HTTPStatus.SERVICE_UNAVAILABLE:
                    raise RuntimeError(answer)
            self.local.link.close()
            self.turn = max(self.turn, turn + 1)
            time.sleep(0.01)
        raise TimeoutError(path)

    def submit(self, number: int) -> str:
        key = str(uuid.uuid4())
        job = {
            "sql": f"SELECT sum(v) + {number} AS total FROM t",
            "tables": {"t": {"path": str(self.folder / "t.parquet")}},
            "output": str(self.folder / f"out/{key}.csv"),
            "team": f"team{number % 30}",
            "key": key,
        }
        return str(self.call("POST", "/v1/jobs", job)["id"])

    def finish(self, job: str, number: int) -> None:
        status = {"state": "waiting"}
        while status["state"] in ("waiting", "running", "committing"):
            status = self.call("GET", f"/v1/jobs/{job}?wait_ms={WAIT_MS}")
        expected = f"total\n{sum(range(100)) + number}\n"
        if status["state"] != "succeeded" or Path(status["output"]).read_text() != expected:
            raise RuntimeError(status)

    def one_job(self) -> float:
        began = time.monotonic()
        self.finish(self.submit(0), 0)
        return time.monotonic() - began

    def coordinators(self) -> list[dict[str, Any]]:
        """The leader comes first."""
        leader = self.call("GET", "/v1/pool")["leader"]
        nodes = [node for node in self.file["nodes"] if node["role"] == "coordinator"]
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


def resume(pids: list[int]) -> None:
    for pid in pids:
        os.kill(pid, signal.SIGCONT)


def random_fault(cluster: Cluster, choose: random.Random) -> str:
    """Breaks one to three coordinators, each in its own way, and starts them again."""
    kinds = []
    paused = []
    nodes = [node for node in cluster.file["nodes"] if node["role"] == "coordinator"]
    for node in choose.sample(nodes, choose.choice([1, 1, 1, 2, 3])):
        kind = choose.choice(["kill", "pause", "wipe", "old disk"])
        kinds.append(kind)
        saved = cluster.folder / f"saved-{node['name']}"
        os.kill(node["pid"], signal.SIGSTOP if kind == "pause" else signal.SIGKILL)
        time.sleep(choose.uniform(0.1, 0.5))
        if kind == "pause":
            paused.append(node["pid"])
        elif kind == "kill" or (kind == "old disk" and not saved.exists()):
            shutil.rmtree(saved, ignore_errors=True)
            shutil.copytree(node["dir"], saved)
        else:
            shutil.rmtree(node["dir"])
            if kind == "old disk":
                shutil.copytree(saved, node["dir"])
    wake = threading.Timer(choose.uniform(0.5, 8), resume, [paused])
    wake.start()
    time.sleep(choose.uniform(0, 2))
    cluster.run("up")
    if paused:
        wake.join()
    return " + ".join(kinds)


def chaos(cluster: Cluster, seconds: int, seed: int) -> None:
    """Eight clients submit, and cancel every third job, while coordinators and their disks come and go."""
    cluster.timeout_s = 2
    done = threading.Event()
    ends: dict[str, str] = {}

    def client(first: int) -> None:
        for number in itertools.takewhile(lambda _: not done.is_set(), itertools.count(first, 8)):
            job = cluster.submit(number)
            if number % 3 == 0:
                time.sleep(number % 50 / 1000)
                if cluster.call("POST", f"/v1/jobs/{job}/cancel")["state"] == "cancelled":
                    ends[job] = "cancelled"
                    continue
            cluster.finish(job, number)
            ends[job] = "succeeded"
            time.sleep(0.1)

    choose = random.Random(seed)
    faults: list[str] = []
    with ThreadPoolExecutor(8) as threads:
        clients = [threads.submit(client, first) for first in range(8)]
        until = time.monotonic() + seconds
        try:
            while time.monotonic() < until and not any(running.done() for running in clients):
                faults += random_fault(cluster, choose).split(" + ")
                time.sleep(choose.uniform(0, 2))
        finally:
            done.set()
    for running in clients:
        running.result()
    time.sleep(5)
    page = cluster.call("GET", "/v1/jobs?limit=10000")
    jobs = page["jobs"]
    while page["next"]:
        page = cluster.call("GET", f"/v1/jobs?limit=10000&before={page['next']}")
        jobs += page["jobs"]
    outputs = {Path(job["output"]) for job in jobs if job["state"] == "succeeded"}
    strays = set((cluster.folder / "out").iterdir()) ^ outputs
    if {job["id"]: job["state"] for job in jobs} != ends or strays:
        raise RuntimeError(f"{len(jobs)} jobs are listed, and clients saw {len(ends)}. Stray or missing: {strays}")
    print(f"right: {dict(Counter(ends.values()))} under {dict(Counter(faults))}")


def measure(cluster: Cluster, jobs: int, rounds: int) -> None:
    print(f"first job: {cluster.one_job() * 1000:.0f} ms")
    times = [cluster.one_job() for _ in range(200)]
    print(f"one job at a time: median {statistics.median(times) * 1000:.1f} ms")
    print(f"burst of {jobs}: {burst(cluster, jobs):.0f} jobs/s", flush=True)
    began = time.monotonic()
    listed = len(cluster.call("GET", "/v1/jobs?limit=10000")["jobs"])
    print(f"listing {listed} jobs: {(time.monotonic() - began) * 1000:.0f} ms")
    cluster.timeout_s = 1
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
    parser.add_argument("--chaos", type=int, metavar="SECONDS", help="instead, check the jobs under random faults")
    parser.add_argument("--seed", type=int, default=1, help="of the random faults")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary:
        cluster = Cluster((options.dir or Path(temporary)).resolve())
        state = ["--state", options.state] if options.state else []
        cluster.run("up", "--workers", "4", "--slots", "2", "--memory", "1g", *state)
        try:
            if options.chaos:
                chaos(cluster, options.chaos, options.seed)
            else:
                measure(cluster, options.jobs, options.rounds)
        finally:
            cluster.run("down")


if __name__ == "__main__":
    main()
