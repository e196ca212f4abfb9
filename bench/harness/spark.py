"""Runs a night on Spark standalone, with or without Comet."""

import json
import os
import queue
import shutil
import signal
import socket
import subprocess
import threading
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from .model import Json, Outcome, Trial, Workload, seconds
from .processes import LOOPBACK, Process, Processes, wait_for_port
from .store import ACCESS_KEY, BUCKET, SECRET_KEY, Store

SPARK_FILES = Path(__file__).resolve().parent.parent / "spark"
TIMEOUT_S = 1800


@dataclass(frozen=True)
class Spark:
    """One installation: `home`/jars holds Spark, and `settings` names files in bench/spark."""

    home: Path
    java_home: Path
    settings: tuple[str, ...]

    def install(self) -> None:
        if not (self.home / "jars").exists():
            profile = ["-Pcomet"] if "comet" in self.settings else []
            goal = ["dependency:copy-dependencies", "-DincludeScope=runtime", f"-DoutputDirectory={self.home}/new"]
            subprocess.run(["mvn", "-q", "-B", "-f", SPARK_FILES / "pom.xml", *goal, *profile], check=True)
            (self.home / "new").rename(self.home / "jars")

    def run(self, trial: Trial, store: Store, processes: Processes) -> Outcome:
        cluster = Cluster(self, trial, processes)
        plan = {
            "workers": trial.pool.workers,
            "alone": trial.alone,
            "warm_up": planned(trial.warm_up, "warm"),
            "night": planned(trial.workload, "out"),
        }
        events, cpu_ticks = watch(trial, cluster.start_driver(plan, store.endpoint), cluster)
        jobs = [event for event in events if event["event"] == "job"]
        if failed := {job["name"]: job["error"] for job in jobs if job["error"]}:
            raise RuntimeError(f"jobs failed: {failed}")
        return Outcome(
            makespan_s=max(job["time"] for job in jobs) - events[0]["time"],
            job_s={job["name"]: job["took_s"] for job in jobs},
            cpu_s=seconds(cpu_ticks),
            details={"version": events[0]["spark"], "shuffle_bytes": events[-1]["shuffle_bytes"]},
        )


def planned(workload: Workload, prefix: str) -> Json:
    night = workload.night
    data = f"s3a://{BUCKET}/{workload.data_prefix}"
    return {
        "tables": {name: f"{data}/{folder}" for name, folder in night["tables"].items()},
        "jobs": [
            job
            | {
                "text": (workload.folder / job["sql"]).read_text(),
                "output": f"s3a://{BUCKET}/run/{prefix}/{job['name']}",
            }
            for job in night["jobs"]
        ],
    }


class Cluster:
    """A Spark master and its workers. Each worker shares a process group with its one executor."""

    def __init__(self, spark: Spark, trial: Trial, processes: Processes) -> None:
        self.spark, self.pool, self.processes = spark, trial.pool, processes
        self.folder = trial.folder / "nodes"
        (self.folder / "tmp").mkdir(parents=True)
        master_port = self.pool.first_port + 1
        self.url = f"spark://{LOOPBACK}:{master_port}"
        self.workers: list[Process] = []
        # Every worker gets a host name of its own. With one shared name, Spark would read shuffle
        # files straight from its neighbours' folders, and drop all of them when one worker is lost.
        names = [f"worker{i}" for i in range(self.pool.workers + len(trial.faults.lose_at_s))]
        hosts = self.folder / "hosts"
        hosts.write_text("".join(f"{LOOPBACK} {name}\n" for name in ["localhost", socket.gethostname(), *names]))
        self.env = {
            "PATH": os.environ["PATH"],
            "HOME": str(self.folder),
            "JAVA_HOME": str(spark.java_home),
            "SPARK_HOME": str(spark.home),
            "SPARK_SCALA_VERSION": "2.13",
            "SPARK_LOCAL_IP": LOOPBACK,
            "SPARK_CONF_DIR": str(SPARK_FILES),
            "SPARK_DAEMON_MEMORY": "256m",
            "AWS_EC2_METADATA_DISABLED": "true",
            "SPARK_DAEMON_JAVA_OPTS": "-XX:+UseSerialGC -XX:TieredStopAtLevel=1 -Dspark.master.rest.enabled=false",
            "JAVA_TOOL_OPTIONS": f"-Djdk.net.hosts.file={hosts} -Djava.io.tmpdir={self.folder / 'tmp'}",
        }
        options = ["--host", LOOPBACK, "--port", master_port, "--webui-port", master_port + 1]
        command = self.command("deploy.master.Master", *options)
        processes.start("control", "master", self.pool.control_cores, command, self.env)
        wait_for_port(master_port)
        for _ in range(self.pool.workers):
            self.add_worker()

    def command(self, main_class: str, *options: object) -> list[str]:
        """Ask Spark's launcher for the JVM command line of one of its programs."""
        java = [str(self.spark.java_home / "bin/java"), "-cp", f"{self.spark.home}/jars/*"]
        launcher = [*java, "org.apache.spark.launcher.Main", f"org.apache.spark.{main_class}", *map(str, options)]
        printed = subprocess.run(launcher, env=self.env, check=True, capture_output=True, text=True).stdout
        return printed.partition("\0\n")[2].rstrip("\0").split("\0")

    def add_worker(self) -> None:
        index = len(self.workers)
        name = f"worker{index}"
        home = self.folder / name
        port = self.pool.first_port + 10 + 2 * index
        shape = ["--host", name, "--cores", self.pool.slots, "--memory", self.pool.memory]
        places = ["--work-dir", self.processes.logs / name, "--port", port, "--webui-port", port + 1]
        command = self.command("deploy.worker.Worker", *shape, *places, self.url)
        env = self.env | {"SPARK_LOCAL_DIRS": str(home), "SPARK_LOCAL_HOSTNAME": name}
        home.mkdir()
        self.workers.append(self.processes.start("pool", name, self.pool.cores, command, env))

    def inject(self, action: str, victim: int) -> None:
        if action == "lose":
            self.processes.kill(self.workers[victim])
            shutil.rmtree(self.folder / f"worker{victim}", ignore_errors=True)
        elif action == "replace":
            self.add_worker()
        elif action == "pause":
            os.killpg(self.workers[victim].pid, signal.SIGSTOP)
        else:
            raise RuntimeError(f"Spark does not survive {action}")

    def start_driver(self, plan: Json, endpoint: str) -> Process:
        pool, tools = self.pool, self.spark.java_home / "bin"
        classes, jar = self.folder / "classes", self.folder / "driver.jar"
        options = ["-proc:none", "-nowarn", "-cp", f"{self.spark.home}/jars/*"]
        subprocess.run([tools / "javac", *options, "-d", classes, SPARK_FILES / "NightDriver.java"], check=True)
        subprocess.run([tools / "jar", "cf", jar, "-C", classes, "."], check=True)
        teams = sorted({job["team"] for job in plan["night"]["jobs"]})
        fair = "<schedulingMode>FAIR</schedulingMode><weight>1</weight><minShare>0</minShare>"
        shares = self.folder / "pools.xml"
        shares.write_text(
            "<allocations>" + "".join(f'<pool name="{team}">{fair}</pool>' for team in teams) + "</allocations>"
        )
        settings = [
            f"spark.scheduler.allocation.file {shares.as_uri()}",
            f"spark.executor.cores {pool.slots}",
            f"spark.executor.memory {pool.memory}",
            "spark.driver.memory 6g",
            f"spark.driver.host {LOOPBACK}",
            f"spark.driver.port {pool.first_port + 3}",
            f"spark.hadoop.fs.s3a.endpoint {endpoint}",
            f"spark.hadoop.fs.s3a.access.key {ACCESS_KEY}",
            f"spark.hadoop.fs.s3a.secret.key {SECRET_KEY}",
            f"spark.hadoop.hadoop.tmp.dir {self.folder / 'tmp'}",
            *((SPARK_FILES / f"{name}.conf").read_text() for name in self.spark.settings),
        ]
        conf_file, plan_file = self.processes.logs / "spark.conf", self.processes.logs / "plan.json"
        conf_file.write_text("\n".join(settings) + "\n")
        plan_file.write_text(json.dumps(plan))
        submit = ["--master", self.url, "--properties-file", conf_file, "--class", "NightDriver", jar, plan_file]
        command = self.command("deploy.SparkSubmit", *submit)
        return self.processes.start("control", "driver", pool.control_cores, command, self.env, piped=True)


def watch(trial: Trial, driver: Process, cluster: Cluster) -> tuple[list[Json], Counter[str]]:
    """Inject the faults while the night runs. Return its events, from `start` on, and its CPU time."""
    inbox: queue.Queue[Json] = queue.Queue()

    def read() -> None:
        assert driver.stdout
        for line in driver.stdout:
            if line.startswith('{"event"'):
                inbox.put(json.loads(line))
        inbox.put({"event": "driver_exited"})

    def receive(timeout_s: float) -> Json:
        event = inbox.get(timeout=max(0, timeout_s))
        if event["event"] == "driver_exited":
            raise RuntimeError(f"the driver exited: see {cluster.processes.logs / 'driver.log'}")
        return event

    threading.Thread(target=read, daemon=True).start()
    while (start := receive(TIMEOUT_S))["event"] != "start":
        if start.get("error"):
            raise RuntimeError(f"the warm-up failed: {start['error']}")
    cpu_before = cluster.processes.cpu_ticks()

    steps = trial.faults.steps()
    events = [start]
    while events[-1]["event"] != "end":
        try:
            events.append(receive(start["time"] + (steps[0][0] if steps else TIMEOUT_S) - time.time()))
        except queue.Empty:
            if not steps:
                raise TimeoutError(f"the night took more than {TIMEOUT_S} s") from None
            cluster.inject(*steps.pop(0)[1:])
    return events, cluster.processes.cpu_ticks() - cpu_before
