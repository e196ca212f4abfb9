"""Runs a night on Daybreak, through its public commands only, so that any version can be measured."""

import json
import os
import shutil
import signal
import subprocess
import time
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from .model import Json, Outcome, Trial, Workload, seconds
from .processes import Processes, pinned, process_table
from .store import ACCESS_KEY, BUCKET, SECRET_KEY, Store

TIMEOUT_S = 1800
ROLES = {"worker": "pool", "coordinator": "control"}


@dataclass(frozen=True)
class Daybreak:
    """One version, given by its `daybreak` command."""

    command: Path

    def run(self, trial: Trial, store: Store, processes: Processes) -> Outcome:
        cluster = Cluster(self.command, trial, store, processes)
        try:
            cluster.start()
            cluster.run_night(trial.warm_up, trial.warm_up.night_file, "warm", [])
            cpu_before = cluster.cpu_ticks()
            if trial.alone:
                reports = [cluster.run_alone(job) for job in trial.workload.night["jobs"]]
            else:
                reports = [cluster.run_night(trial.workload, trial.workload.night_file, "out", trial.faults.steps())]
            return Outcome(
                makespan_s=sum(report["makespan_s"] for report in reports),
                job_s={
                    job["name"]: round(job["finished_s"] - job["submitted_s"], 3)
                    for report in reports
                    for job in report["jobs"]
                },
                cpu_s=seconds(cluster.cpu_ticks() - cpu_before),
                details={name: value for name, value in reports[-1].items() if name not in ("jobs", "makespan_s")}
                | {"peak_worker_rss_mb": cluster.peak_worker_rss_mb()},
            )
        finally:
            cluster.stop()


class Cluster:
    """Three coordinators on the control cores, and the workers on the pool's."""

    def __init__(self, command: Path, trial: Trial, store: Store, processes: Processes) -> None:
        self.command, self.trial, self.processes = command, trial, processes
        self.folder = trial.folder / "nodes"
        self.env = dict(os.environ) | {
            "DAYBREAK_CLUSTER": str(self.folder / "cluster.json"),
            "AWS_ENDPOINT_URL": store.endpoint,
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": ACCESS_KEY,
            "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
            "AWS_EC2_METADATA_DISABLED": "true",
        }
        self.node_cpu_ticks: dict[tuple[str, int], int] = {}
        self.restarts: list[subprocess.Popen[bytes]] = []

    def call(self, cores: str, *arguments: object) -> str:
        command = pinned(cores, [self.command, *arguments])
        return subprocess.run(command, env=self.env, check=True, stdout=subprocess.PIPE, text=True).stdout

    def nodes(self, role: str) -> list[Json]:
        nodes = json.loads((self.folder / "cluster.json").read_text())["nodes"]
        return [node for node in nodes if node["role"] == role]

    def start(self) -> None:
        pool = self.trial.pool
        shape = ["--workers", pool.workers, "--slots", pool.slots, "--memory", pool.memory]
        self.call(pool.cores, "up", "--dir", self.folder, *shape, "--state", f"s3://{BUCKET}/run/state")
        for node in self.nodes("coordinator"):
            # taskset reports failure when a thread ends while it is being moved.
            move = ["taskset", "-a", "-p", "-c", pool.control_cores, str(node["pid"])]
            while subprocess.run(move, capture_output=True, check=False).returncode:
                os.kill(node["pid"], 0)

    def stop(self) -> None:
        for restart in self.restarts:
            restart.wait()
        if (self.folder / "cluster.json").exists():
            self.call(self.trial.pool.control_cores, "down", "--dir", self.folder)
            shutil.copytree(self.folder / "logs", self.processes.logs, dirs_exist_ok=True)

    def run_alone(self, job: Json) -> Json:
        workload, night_file = self.trial.workload, self.trial.folder / "alone.json"
        job = job | {"sql": str(workload.folder / job["sql"]), "submit_at_s": 0}
        night_file.write_text(json.dumps(workload.night | {"jobs": [job]}))
        return self.run_night(workload, night_file, "out", [])

    def run_night(self, workload: Workload, night_file: Path, prefix: str, steps: list[tuple[float, str, int]]) -> Json:
        report = self.processes.logs / f"{prefix}.json"
        places = ["--data", f"s3://{BUCKET}/{workload.data_prefix}", "--output", f"s3://{BUCKET}/run/{prefix}"]
        arguments = ["night", night_file, *places, "--format", self.trial.output_format, "--report", report]
        log = self.processes.logs / f"{prefix}.log"
        with log.open("w") as output:
            command = pinned(self.trial.pool.control_cores, [self.command, *arguments])
            night = subprocess.Popen(command, env=self.env, stdout=output, stderr=output)
        try:
            # `night` prints its first line as it makes its first submission.
            while not log.stat().st_size and night.poll() is None:
                time.sleep(0.01)
            began = time.monotonic()
            for at_s, action, victim in steps:
                with suppress(subprocess.TimeoutExpired):
                    night.wait(max(0, began + at_s - time.monotonic()))
                if night.poll() is None:
                    self.inject(action, victim)
            if night.wait(TIMEOUT_S):
                raise RuntimeError(f"the night failed: see {log}\n{log.read_text()[-1500:]}")
        finally:
            night.kill()
        figures: Json = json.loads(report.read_text())
        return figures

    def inject(self, action: str, victim: int) -> None:
        self.cpu_ticks()
        worker = self.nodes("worker")[victim]
        if action == "lose":
            os.kill(worker["pid"], signal.SIGKILL)
            shutil.rmtree(worker["dir"], ignore_errors=True)
        elif action == "pause":
            os.kill(worker["pid"], signal.SIGSTOP)
        elif action == "replace":
            command = pinned(self.trial.pool.cores, [self.command, "up", "--dir", self.folder])
            self.restarts.append(subprocess.Popen(command, env=self.env, stdout=subprocess.DEVNULL))
        else:
            states = json.loads(self.call(self.trial.pool.control_cores, "nodes", "--json"))
            leader = next(node["name"] for node in states if node["leader"])
            os.kill(next(node["pid"] for node in self.nodes("coordinator") if node["name"] == leader), signal.SIGKILL)

    def cpu_ticks(self) -> Counter[str]:
        """The store's and the nodes' CPU time. A dead node keeps its last reading."""
        ticks = {pid: count for pid, _, count in process_table()}
        for role, label in ROLES.items():
            self.node_cpu_ticks |= {(label, n["pid"]): ticks[n["pid"]] for n in self.nodes(role) if n["pid"] in ticks}
        total = self.processes.cpu_ticks()
        for (label, _), count in self.node_cpu_ticks.items():
            total[label] += count
        return total

    def peak_worker_rss_mb(self) -> int:
        peaks_kb = [0]
        for node in self.nodes("worker"):
            with suppress(OSError):
                lines = Path(f"/proc/{node['pid']}/status").read_text().splitlines()
                peaks_kb += [int(line.split()[1]) for line in lines if line.startswith("VmHWM")]
        return max(peaks_kb) // 1024
