"""Runs Daybreak through its public commands and API only, so that any version can be measured."""

import json
import os
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from datetime import datetime
from functools import cached_property
from pathlib import Path
from typing import Any

from daybreak import DaybreakError
from daybreak.connection import LeaderConnection, read_cluster_file

from . import certificates, drills
from .engine import START_TIMEOUT_S, Engine, Outcome
from .hostile import HostileTeam
from .nights import Night
from .node import Node, output_of, tail
from .pool import TOOL, Failure, Json, Pool, Port, Role
from .s3 import BUCKET, RECORDS, STALE_KEY
from .store import OUTPUTS
from .timetable import Turn, worker_name
from .writes import SCRIPTS, WAREHOUSE

SAMPLE_EVERY_S = 0.5
SAMPLES_PER_LOOK_AT_NODES = 2
PATIENCE_S = 10
OUTPUT_WORK = {"redistribute", "spread by order", "sort", "encode", "upload"}


def pool_config(pool: Pool, state: str, turn: Turn, worker: int = 0) -> str:
    ports = {"raft_port": Port.RAFT, "worker_port": Port.WORKERS, "http_port": Port.HTTP}
    addresses = {name: pool.port(port) for name, port in ports.items()}
    config = {
        "version": 1,
        "credentials": "credentials",
        "state": f"s3://{RECORDS}/state/{state}",
        "coordinators": [{"name": host, "host": host, **addresses} for host in pool.coordinators],
        "workers": {
            "slots": turn.slots(pool),
            "memory": turn.memory(pool),
            "disk": turn.settings.get("disk"),
            "port": pool.port(Port.PEERS, worker),
        },
        "allowed": [],
        "denied": [],
    }
    warehouse = {"warehouse": f"s3://{BUCKET}/{WAREHOUSE}"} if turn.has_catalog else {}
    return json.dumps(config | warehouse, indent=1)


def make_credentials(pool: Pool, settings: Path) -> None:
    (settings / "pool.json").write_text(pool_config(pool.unsplit(), "none", Turn("", {}, [], [])))
    further = [f"--spare-host={host}" for group in pool.coordinator_groups[1:] for host in group]
    output_of([TOOL, "credentials", "--config", settings / "pool.json", *further])


def tail_s(details: list[Json]) -> float | None:
    """From the end of the last stage that did more than write an output, to the end of the last job."""
    stages = [stage for job in details for stage in job["profile"]["stages"] if stage.get("finished_at")]
    computed = [stage["finished_at"] for stage in stages if set(stage["label"].split(", ")) - OUTPUT_WORK]
    ended = [job["status"].get("finished_at") for job in details]
    if not (computed and all(ended)):
        return None
    return (max(map(datetime.fromisoformat, ended)) - max(map(datetime.fromisoformat, computed))).total_seconds()


class BearerConnection(LeaderConnection):
    """Asks for no proof, which versions before 0.4.0 cannot give. The token is that of a pool made for one run."""

    def _is_known(self, url: str) -> bool:
        return url in self._coordinators


class Daybreak(Engine):
    """A pool with TLS, of which each machine starts its own node. The installation is a `daybreak` command."""

    @cached_property
    def cluster_file(self) -> Path:
        """The pool's own, with its ports, beside a copy of the credentials."""
        file = self.machine.scratch / "config/credentials/cluster.json"
        shutil.copytree(self.machine.settings / "credentials", file.parent, dirs_exist_ok=True)
        urls = [f"https://{host}:{self.pool.port(Port.HTTP)}" for host in self.pool.coordinators]
        file.write_text(json.dumps(json.loads(file.read_text()) | {"coordinators": urls}))
        return file

    @cached_property
    def api(self) -> LeaderConnection:
        return BearerConnection(*read_cluster_file(self.cluster_file), patience_s=PATIENCE_S)

    def ask(self, path: str) -> Any:
        return self.api.send("GET", path)

    def node_env(self) -> dict[str, str]:
        names = ("DAYBREAK_WORKER_OPTS", "DAYBREAK_COORDINATOR_OPTS")
        options = [*certificates.jvm_options(self.pool), *self.turn.options]
        return self.env | {name: " ".join([self.env.get(name, ""), *options]).strip() for name in names}

    def nodes(self) -> list[Node]:
        counts = {Role.WORKER: self.turn.per_machine, Role.COORDINATOR: 1}
        return [self.node(number) for number in range(counts.get(self.machine.role, 0))]

    def node(self, number: int) -> Node:
        machine, turn, pool = self.machine, self.turn, self.pool
        name, folder = worker_name(machine.host, number), machine.node_folder / str(number)
        config = self.cluster_file.parents[1] / f"pool{number}.json"
        config.write_text(pool_config(pool, self.turn_name, turn, number))
        command = [self.installation, machine.role, "--config", config, "--name", name, "--dir", folder]
        command += ["--host", machine.host] if machine.role == Role.WORKER else []
        keys = {"AWS_ACCESS_KEY_ID": STALE_KEY} if machine.host in turn.spare_workers(pool) else {}
        return Node(command, self.node_env() | keys, folder, self.log(name))

    def leader(self) -> str:
        return str(self.ask("/v1/pool")["leader"])

    def host_of(self, worker: str) -> str:
        return worker

    def prepare(self, night: Night, jobs: list[Json], run_name: str, check: Callable[[], None]) -> None:
        self.night, self.jobs, self.run_name = night, jobs, run_name
        folder = self.machine.scratch / "night"
        shutil.rmtree(folder, ignore_errors=True)
        (folder / "sql").mkdir(parents=True)
        for job in jobs:
            (folder / job["sql"]).write_text(job["text"])
        listed = [{name: job[name] for name in job if name not in ("text", "answer", "part", *SCRIPTS)} for job in jobs]
        self.night_files: list[Path] = []
        for together in [[job] for job in listed] if night.drill == "alone" else [listed]:
            self.night_files.append(folder / f"night{len(self.night_files)}.json")
            self.night_files[-1].write_text(json.dumps({"tables": night.tables, "jobs": together}))
        deadline, wanted = (
            time.monotonic() + START_TIMEOUT_S,
            len(self.pool.coordinators + self.turn.workers(self.pool)),
        )
        wanted -= 0 if night.drill == "hostile" else len(self.turn.spare_workers(self.pool))
        while (up := self.nodes_up()) < wanted:
            check()
            if time.monotonic() > deadline:
                raise Failure(f"Only {up} of {wanted} nodes were up after {START_TIMEOUT_S} s. See their logs.")
            time.sleep(0.2)

    def nodes_up(self) -> int:
        with suppress(DaybreakError):
            return sum(node["state"] == "up" for node in self.ask("/v1/nodes"))
        return 0

    def run(self, began: Callable[[], None], check: Callable[[], None]) -> Outcome:
        samples: list[tuple[float, Json]] = []
        tasks: list[tuple[float, Json]] = []
        over = threading.Event()

        def sample() -> None:
            with suppress(DaybreakError):
                pool = self.ask("/v1/pool")
                samples.append((time.time(), pool))
                if len(samples) % SAMPLES_PER_LOOK_AT_NODES == 0:
                    tasks.append((time.time(), self.tasks_by_worker()))

        def keep_sampling() -> None:
            while not over.wait(SAMPLE_EVERY_S):
                sample()

        hostile = HostileTeam(self.api, self.night) if self.night.drill == "hostile" else None
        if hostile:
            hostile.begin()
        sample()
        threading.Thread(target=keep_sampling, daemon=True).start()
        try:
            reports = [self.run_night(file, began, check) for file in self.night_files]
        except TimeoutError:
            failures = {"the run": "timed out" + drills.progress(samples)}
            return Outcome(self.turn.timeout_s, failures=failures, cut_short=True)
        finally:
            over.set()
        sample()
        jobs = [job for report in reports for job in report["jobs"]]
        hostile_ends = {"hostile": hostile.end()} if hostile else {}
        details = self.details_of(jobs)
        stages = {name: detail["profile"]["stages"] for name, detail in details.items()}
        (self.machine.logs / f"{self.run_name}-stages.json").write_text(json.dumps(stages))
        watched = drills.pool_figures(self.night, self.jobs, jobs, samples)
        watched["silences"] = [self.host_of(worker) for worker in watched.get("silences", [])]
        watched |= drills.forecast_figures([detail["status"] for detail in details.values()], samples)
        return Outcome(
            makespan_s=sum(report["makespan_s"] for report in reports),
            tail_s=tail_s(list(details.values())),
            job_s={job["name"]: round(job["finished_s"] - job["submitted_s"], 3) for job in jobs},
            failures={job["name"]: job["reason"] for job in jobs if job["state"] != "succeeded"},
            details=reports[-1] | hostile_ends | watched,
            seen={"jobs": details, "tasks": tasks},
        )

    def tasks_by_worker(self) -> Json:
        """How many each has begun, and how many more it has been given."""
        workers = [node for node in self.ask("/v1/nodes") if node["role"] == Role.WORKER]
        return {node["name"]: [node["tasks_running"], node.get("tasks_waiting", 0)] for node in workers}

    def details_of(self, jobs: list[Json]) -> dict[str, Json]:
        with suppress(DaybreakError):
            return {job["name"]: self.ask(f"/v1/jobs/{job['id']}/detail") for job in jobs}
        return {}

    def run_night(self, night_file: Path, began: Callable[[], None], check: Callable[[], None]) -> Json:
        report, log = night_file.with_suffix(".report"), self.machine.logs / f"{self.run_name}-night.log"
        command = [self.installation, "night", night_file, "--data", f"s3://{BUCKET}/{self.night.data}"]
        command += ["--output", f"s3://{BUCKET}/{OUTPUTS}{self.run_name}", "--format", self.turn.output_format]
        env = self.env | {"DAYBREAK_CLUSTER": str(self.cluster_file)}
        with log.open("w") as output:
            night = subprocess.Popen([*map(str, command), "--report", report], env=env, stdout=output, stderr=output)
        try:
            # `night` prints its first line as it makes its first submission.
            while not log.stat().st_size and night.poll() is None:
                time.sleep(0.01)
            began()
            deadline = time.monotonic() + self.turn.timeout_s
            while night.poll() is None:
                check()
                if time.monotonic() > deadline:
                    raise TimeoutError
                with suppress(subprocess.TimeoutExpired):
                    night.wait(1)
        finally:
            night.kill()
        if not report.exists():
            raise Failure(f"The night wrote no report. {tail(log)}")
        figures: Json = json.loads(report.read_text())
        return figures


class LoopbackDaybreak(Daybreak):
    """A cluster from `daybreak up`, which every version has. The client starts it, and each machine adopts a node."""

    @cached_property
    def cluster_file(self) -> Path:
        return self.machine.settings / self.turn_name / "cluster.json"

    def nodes(self) -> list[Node]:
        if self.machine.role == Role.CLIENT:
            return [WholeCluster(self)]
        return [] if self.machine.role == Role.STORE else [AdoptedNode(self)]

    def listed(self, role: Role) -> list[Json]:
        with suppress(FileNotFoundError):
            return [node for node in json.loads(self.cluster_file.read_text())["nodes"] if node["role"] == role]
        return []

    def leader(self) -> str:
        names = [node["name"] for node in self.listed(Role.COORDINATOR)]
        return self.pool.coordinators[names.index(super().leader())]

    def host_of(self, worker: str) -> str:
        return self.pool.workers[[node["name"] for node in self.listed(Role.WORKER)].index(worker)]

    def up(self, *options: object) -> None:
        """Nodes inherit its cores, so it runs on the workers', and the coordinators are then moved."""
        pool_cores, control_cores = (self.pool.cores[host] for host in (self.pool.workers[0], self.pool.client))
        command = [self.installation, "up", "--dir", self.cluster_file.parent, *options]
        output_of(["taskset", "-c", ",".join(map(str, pool_cores)), *command], self.node_env())
        for node in self.listed(Role.COORDINATOR):
            for thread in Path(f"/proc/{node['pid']}/task").glob("*"):
                with suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread.name), control_cores)


class WholeCluster(Node):
    def __init__(self, engine: LoopbackDaybreak) -> None:
        super().__init__([], {}, engine.cluster_file.parent, engine.log("up"))
        self.engine = engine

    def start(self) -> None:
        pool, turn = self.engine.pool, self.engine.turn
        shape = ["--workers", len(pool.workers), "--slots", turn.slots(pool), "--memory", turn.memory(pool)]
        shape += ["--warehouse", f"s3://{BUCKET}/{WAREHOUSE}"] if turn.has_catalog else []
        self.engine.up(*shape, "--state", f"s3://{RECORDS}/state/{self.engine.turn_name}")

    def kill(self) -> None:
        if self.engine.cluster_file.exists():
            output_of([self.engine.installation, "down", "--dir", self.folder], self.engine.env)
            shutil.copytree(self.folder / "logs", self.log.with_suffix(""), dirs_exist_ok=True)


class AdoptedNode(Node):
    """Starting one again starts every node that is down."""

    def __init__(self, engine: LoopbackDaybreak) -> None:
        super().__init__([], {}, engine.machine.node_folder, engine.log(engine.machine.host))
        self.engine, self.killed = engine, set[int]()

    @property
    def pid(self) -> int | None:
        machine, pool = self.engine.machine, self.engine.pool
        place = (pool.workers if machine.role == Role.WORKER else pool.coordinators).index(machine.host)
        for node in self.engine.listed(machine.role)[place : place + 1]:
            self.folder = Path(node["dir"])
            return None if node["pid"] in self.killed else int(node["pid"])
        return None

    def start(self) -> None:
        if self.killed:
            self.engine.up()

    def send(self, number: signal.Signals) -> None:
        if pid := self.pid:
            with suppress(ProcessLookupError):
                os.kill(pid, number)
            if number == signal.SIGKILL:
                self.killed.add(pid)
