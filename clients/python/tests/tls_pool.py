"""A pool on loopback that is set up as a real one is: `pool.json`, certificates, a command for each node."""

import json
import os
import random
import socket
import subprocess
from contextlib import suppress
from pathlib import Path
from typing import Any

from conftest import DAYBREAK, Cluster, until

from daybreak.connection import LeaderConnection, read_cluster_file

COORDINATORS = ["c1", "c2", "c3"]
WORKERS = ["worker-1", "worker-2"]
SLOTS = 2


def free_ports(count: int) -> list[int]:
    """They lie below those of the kernel and of `up`, either of which could take one before its node starts."""
    ports: list[int] = []
    while len(ports) < count:
        port = random.randrange(8000, 10_000)
        with suppress(OSError), socket.create_server(("127.0.0.1", port)):
            ports += [port] * (port not in ports)
    return ports


class TlsPool(Cluster):
    def __init__(self, folder: Path, connect: bool = False) -> None:
        super().__init__(folder)
        self.config = folder / "pool.json"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        ports = iter(free_ports(4 * len(COORDINATORS)))
        coordinators = [
            {"name": name, "host": "127.0.0.1"} | {f"{use}_port": next(ports) for use in ("http", "worker", "raft")}
            for name in COORDINATORS
        ]
        pool = {
            "version": 1,
            "credentials": self.file.parent.name,
            "state": str(folder / "state"),
            "coordinators": coordinators,
            "workers": {"slots": SLOTS, "memory": "512m"},
            "allowed": [str(folder)],
            "warehouse": str(folder / "warehouse"),
            "connect": [{"name": name, "port": next(ports)} for name in COORDINATORS if connect],
        }
        self.config.write_text(json.dumps(pool))
        self.command("credentials", "--config", self.config)
        self.command("disk", "mark", "--config", self.config)
        self.connection = LeaderConnection(*read_cluster_file(self.file), patience_s=60)

    def api(self, path: str, method: str = "GET", body: object = None) -> Any:
        return self.connection.send(method, path, body)

    def leader(self) -> str:
        return str(self.api("/v1/pool")["leader"])

    def url(self, coordinator: str) -> str:
        return str(self.description["coordinators"][COORDINATORS.index(coordinator)])

    def node(self, name: str) -> Any:
        return next((node for node in self.api("/v1/nodes") if node["name"] == name), {})

    def start(self) -> None:
        """Start the nodes that are not running, and wait until all are up."""
        for name in COORDINATORS + WORKERS:
            if name not in self.processes:
                self.launch(name)
        until(self.is_whole)

    def launch(self, name: str) -> None:
        role = ["worker", "--host", "127.0.0.1"] if name in WORKERS else ["coordinator"]
        arguments = [*role, "--config", self.config, "--name", name, "--dir", self.folder / name]
        with (self.folder / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(
                [DAYBREAK, *map(str, arguments)],
                env=os.environ | {"AWS_EC2_METADATA_DISABLED": "true"},
                stdout=log,
                stderr=log,
            )

    def is_whole(self) -> bool:
        ended = [name for name, process in self.processes.items() if process.poll() is not None]
        assert not ended, f"{ended} ended. The logs are in {self.folder}."
        return [node["state"] for node in self.api("/v1/nodes")].count("up") == len(self.processes)

    def kill(self, *names: str) -> None:
        for name in names:
            process = self.processes.pop(name)
            process.kill()
            process.wait()
