"""Starts and ends the processes of one run, and counts their CPU time."""

import os
import signal
import socket
import subprocess
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from pathlib import Path

LOOPBACK = "127.0.0.1"
TICKS_PER_S = os.sysconf("SC_CLK_TCK")

Process = subprocess.Popen[str]


class Processes:
    """The process groups that this run started, and the CPU time that each role has used."""

    def __init__(self, logs: Path) -> None:
        self.logs = logs
        self.live: dict[Process, str] = {}
        self.ended_cpu_ticks: Counter[str] = Counter()

    def start(
        self, role: str, name: str, cores: str, command: Sequence[object], env: dict[str, str], piped: bool = False
    ) -> Process:
        with (self.logs / f"{name}.log").open("a") as log:
            process = subprocess.Popen(
                pinned(cores, command),
                env=env,
                cwd=self.logs,
                start_new_session=True,
                text=True,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE if piped else log,
                stderr=log,
            )
        self.live[process] = role
        return process

    def kill(self, process: Process) -> None:
        self.ended_cpu_ticks[self.live.pop(process)] += group_cpu_ticks(process.pid)
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()

    def kill_all(self) -> None:
        for process in reversed(list(self.live)):
            self.kill(process)

    def cpu_ticks(self) -> Counter[str]:
        total = self.ended_cpu_ticks.copy()
        for process, role in self.live.items():
            total[role] += group_cpu_ticks(process.pid)
        return total


def pinned(cores: str, command: Sequence[object]) -> list[str]:
    return ["taskset", "-c", cores, *map(str, command)]


def process_table() -> Iterator[tuple[int, int, int]]:
    """Each process's id, its group, and its CPU ticks with those of the children it has reaped."""
    for stat in Path("/proc").glob("[0-9]*/stat"):
        try:
            fields = stat.read_text().rpartition(")")[2].split()
        except OSError:
            continue
        yield int(stat.parent.name), int(fields[2]), sum(map(int, fields[11:15]))


def group_cpu_ticks(group: int) -> int:
    return sum(ticks for _, its_group, ticks in process_table() if its_group == group)


def wait_for_port(port: int) -> None:
    for _ in range(600):
        with socket.socket() as probe:
            if probe.connect_ex((LOOPBACK, port)) == 0:
                return
        time.sleep(0.1)
    raise TimeoutError(f"nothing listens on port {port}")
