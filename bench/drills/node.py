"""Runs one node through a timetable, and does to it what that says."""

import json
import os
import shutil
import signal
import subprocess
from collections import Counter
from pathlib import Path

from harness.model import REPLACE_AFTER_S

from .pool import ask
from .timetable import LEADER_DIES_AT, LOSSES_AT, ONE_FAULT_AT, Turn, sleep_until

BACK_BEFORE_NEXT_S = 6


class Node:
    """The command must become the node's process, as `bench/machines` does."""

    def __init__(self, command: list[str], folder: Path) -> None:
        self.command, self.folder = command, folder
        self.used_before: Counter[str] = Counter()
        self.start()

    def start(self) -> None:
        self.process = subprocess.Popen(self.command, stdout=subprocess.DEVNULL)

    def kill(self) -> None:
        self.used_before = self.used()
        self.process.kill()
        self.process.wait()

    def wipe(self) -> None:
        self.kill()
        shutil.rmtree(self.folder)

    def used(self) -> Counter[str]:
        """Over all its processes so far."""
        proc = Path(f"/proc/{self.process.pid}")
        if self.process.poll() is not None:
            return self.used_before
        stat = (proc / "stat").read_text().rpartition(")")[2].split()
        io = dict(line.split(": ") for line in (proc / "io").read_text().splitlines())
        cpu_ms = (int(stat[11]) + int(stat[12])) * 1000 // os.sysconf("SC_CLK_TCK")
        return self.used_before + Counter(cpu_ms=cpu_ms, disk_bytes=int(io["write_bytes"]))


def tend_worker(node: Node, place: int, timetable: list[Turn]) -> None:
    """Prints what the worker used in each night. The first five places are the victims."""
    for turn in timetable:
        sleep_until(turn.begin)
        before = node.used()
        if turn.drill == "losses" and place < len(LOSSES_AT):
            sleep_until(turn.at(LOSSES_AT[place]))
            node.wipe()
            sleep_until(turn.at(LOSSES_AT[place]) + REPLACE_AFTER_S)
            node.start()
        elif turn.drill in ("death", "pause") and place == 0:
            sleep_until(turn.at(ONE_FAULT_AT))
            if turn.drill == "pause":
                node.process.send_signal(signal.SIGSTOP)
                sleep_until(turn.end - BACK_BEFORE_NEXT_S)
            node.wipe()
            sleep_until(turn.end - BACK_BEFORE_NEXT_S)
            node.start()
        sleep_until(turn.end)
        print(json.dumps({"night": turn.name, **(node.used() - before)}), flush=True)


def tend_coordinator(node: Node, name: str, timetable: list[Turn]) -> None:
    for turn in timetable:
        if turn.drill == "losses":
            # It asks early, so that no coordinator can hear of the next leader instead.
            sleep_until(turn.at(LEADER_DIES_AT) - 1)
            if ask("/v1/pool")["leader"] == name:
                sleep_until(turn.at(LEADER_DIES_AT))
                node.kill()
                sleep_until(turn.at(LEADER_DIES_AT) + REPLACE_AFTER_S)
                node.start()
        sleep_until(turn.end)
