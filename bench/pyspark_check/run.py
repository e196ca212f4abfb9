"""Runs real PySpark programs on real processes under random faults, records them, and judges the record.

    scripts/check-pyspark --seed 7 --seconds 240

It exits with 1 if a promise was broken. See docs/contributing/fault-check.md.
"""

import argparse
import json
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from pathlib import Path

import verdict
from balancer import Balancer

from check import FAULT_IN_LOG, LEFTOVER_S, RESTS_S, WAYS
from faults import Fault, Faults
from lake import Lake
from pool import History, Node, Shape, isolate
from rig import CACHE, cluster
from trial import FINAL, Aside, until

PROGRAMS = {
    "table1": "Table",
    "table2": "Table",
    "bucket1": "Folder",
    "bucket2": "Folder",
    "disk": "Folder",
    "object": "OneObject",
    "session": "Session",
    "kept": "Kept",
    "functions": "Questions",
    "pages": "Questions",
}
RESTS = RESTS_S | {"balancer": 8}
STUCK_S = 240  # The client waits up to a minute between two tries.


class ConnectPool(Lake):
    python: str

    def configure(self) -> None:
        super().configure()
        (disk := self.home / "disk").mkdir()
        for node in self.all.values():
            config = json.loads((file := self.home / f"{node.name}.json").read_text())
            config["connect"] = [{"name": each.name, "port": 7900 + each.number} for each in self.coordinators]
            config["workers"]["python"] = self.python
            config["allowed"] = [str(disk)]
            file.write_text(json.dumps(config))
        self.must("disk", "mark", "--config", first := self.home / "c1.json")
        disks = json.loads(first.read_text())["disks"]
        for node in self.all.values():
            file = self.home / f"{node.name}.json"
            file.write_text(json.dumps(json.loads(file.read_text()) | {"disks": disks}))

    def leading(self) -> Node:
        """The programs' calls do not pass through here, so it asks."""
        self.call("GET", "/v1/nodes", patience=2, timeout=1)
        return super().leading()

    def balanced_ports(self) -> Iterator[int]:
        """In turn. As a balancer's checks would, it leaves out those that are dead, but not those that hang."""
        while True:
            for node in [node for node in self.coordinators if node.process] or self.coordinators:
                yield 7900 + node.number


class ConnectFaults(Faults):
    balancer: Balancer

    @contextmanager
    def losing_replies(self) -> Iterator[None]:
        self.balancer.loses_replies = True
        time.sleep(random.choice([0, 0.3, 1.5]))
        self.balancer.cut()
        yield

    def on_balancer(self, _: random.Random) -> Fault:
        return "balancer: lose replies, and hang up", self.losing_replies()


def start_program(pool: ConnectPool, name: str, port: int, seed: int) -> tuple[subprocess.Popen, Aside]:
    token = json.loads((pool.home / ("plain.json" if name == "object" else "folders.json")).read_text())["token"]
    env = pool.direct_env | {
        "SPARK_REMOTE": f"sc://127.0.0.1:{port}/;use_ssl=true;token={token}",
        "GRPC_DEFAULT_SSL_ROOTS_FILE_PATH": str(pool.dir / "ca.pem"),
        "STORE": pool.direct_env["AWS_ENDPOINT_URL"],
        "DISK": str(pool.home / "disk"),
        "PYTHONPATH": "",
        "SPARK_CONNECT_MODE_ENABLED": "1",
    }
    command = [pool.python, Path(__file__).with_name("programs.py"), PROGRAMS[name], name, str(seed)]
    with (pool.logs / f"{name}.client").open("w") as log:
        program = subprocess.Popen(command, env=env, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log)
    return program, Aside(lambda: [pool.history.add(**json.loads(line)) for line in program.stdout])


def strike(pool: ConnectPool, faults: ConnectFaults, args: argparse.Namespace) -> None:
    calm = threading.Event()
    with faults.spoiling(0.1, WAYS) if args.faults else nullcontext():
        strikers = [
            Aside(
                lambda kind=kind: faults.run(
                    getattr(faults, f"on_{kind}"), random.Random(f"{args.seed} {kind}"), calm, RESTS[kind]
                )
            )
            for kind in args.faults
            if kind != "catalog" or pool.catalog
        ]
        time.sleep(args.seconds)
        calm.set()
        for striker in strikers:
            striker.join()
    if args.faults:
        until(lambda: not pool.not_up(), 60)
        time.sleep(5)
        with faults.during(("kill every node", faults.killed(list(pool.all.values())))):
            pass
        until(lambda: not pool.not_up(), 60)


def last_look(pool: ConnectPool) -> None:
    history = pool.history
    until(lambda: not pool.not_up(), 60)
    jobs = pool.call("GET", "/v1/jobs?limit=10000", timeout=30)[1]["jobs"]
    history.add("census", jobs=len(jobs), live=[job["id"] for job in jobs if job["state"] not in FINAL])
    for name in (name for name, program in PROGRAMS.items() if program == "Table"):
        table, groups = pool.look(name, "t"), defaultdict(list)
        for values in table.get("rows", []):
            row = dict(zip(table["columns"], values, strict=True))
            groups[row["p"], row["tag"]].append((1, row["id"], row["n"]))
        rows = sorted([*key, *map(sum, zip(*group, strict=True))] for key, group in groups.items())
        history.add("table", place=name, rows=rows)

    def leftovers() -> list[str]:
        files = [*pool.listing("out/"), *map(str, (pool.home / "disk").rglob("*"))]
        return [
            *(name for name in files if "/_daybreak-" in name or "_UNFINISHED" in name),
            *pool.listing("state/rows/"),
            *pool.uploads(),
        ]

    until(lambda: not leftovers() or time.sleep(3), LEFTOVER_S)
    history.add("leftovers", things=leftovers())
    for log in pool.logs.glob("*.log"):
        for line in FAULT_IN_LOG.findall(log.read_text(errors="replace")):
            history.add("trouble", node=log.stem, text=line[:400])


def run(pool: ConnectPool, args: argparse.Namespace) -> None:
    for team in ("plain", "folders"):
        for place in ("s3://lake/out", "s3://lake/warehouse", pool.home / "disk"):
            pool.must("team", "grant", team, "--read", place, "--write", place)
        pool.must("token", "create", team, "--output", pool.home / f"{team}.json")
    pool.must("team", "set", "folders", "--folder-outputs")
    pool.must("sql", "--dialect", "spark", "; ".join(f"CREATE SCHEMA {name}" for name in ("table1", "table2", "kept")))
    faults = ConnectFaults(pool, all_stop=True)
    faults.balancer = Balancer([])
    faults.balancer.ports = pool.balanced_ports()
    programs = {name: start_program(pool, name, faults.balancer.port, args.seed) for name in args.programs}
    strike(pool, faults, args)
    leader, rng = pool.leading(), random.Random(args.seed)
    lasting = [(f"wipe {leader.name}", faults.killed([leader], "wiped")), faults.cut(rng, ["w1"], list(pool.all))]
    with faults.during(*lasting * bool(args.faults), lasting=True):
        for program, _ in programs.values():
            program.stdin.close()
        if not until(lambda: not any(reader.is_alive() for _, reader in programs.values()), STUCK_S):
            for node in pool.all.values():
                node.signal(signal.SIGQUIT)  # The JVM writes its threads' stacks in its log.
        for name, (program, reader) in programs.items():
            pool.history.add("ended", program=name, code=None if reader.is_alive() else program.wait())
    last_look(pool)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--python", required=True, help="one that has pyspark, for clients and workers")
    parser.add_argument("--seed", type=int, required=True, help="fixes the draws; odd ones have a REST catalog")
    parser.add_argument("--seconds", type=float, default=240, help="of load")
    parser.add_argument("--faults", nargs="*", choices=RESTS, default=list(RESTS))
    parser.add_argument("--programs", nargs="+", choices=PROGRAMS, default=list(PROGRAMS))
    args = parser.parse_args()
    isolate()
    shutil.rmtree(folder := CACHE / f"pyspark-{args.seed}", ignore_errors=True)
    (folder / "logs").mkdir(parents=True)
    with cluster(0, 0, start=False) as base:
        pool = ConnectPool(base, Shape(memory_mb=512), History(folder / "history.jsonl"), folder / "logs")
        pool.python = args.python
        try:
            pool.launch(rest=args.seed % 2 == 1)
            run(pool, args)
        finally:
            pool.down()
    return verdict.report(pool.history.path)


if __name__ == "__main__":
    sys.exit(main())
