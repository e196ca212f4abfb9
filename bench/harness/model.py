"""What every engine is given, and what it hands back."""

import json
import math
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from .processes import TICKS_PER_S

Json = dict[str, Any]

SMALL_JOB_SUFFIX = "_day"
REPLACE_AFTER_S = 2


@dataclass(frozen=True)
class Workload:
    """A folder that `daybreak bench prepare` wrote. Its name is also its prefix in the store."""

    folder: Path

    @property
    def night_file(self) -> Path:
        return self.folder / "night.json"

    @property
    def night(self) -> Json:
        night: Json = json.loads(self.night_file.read_text())
        return night

    @property
    def data_prefix(self) -> str:
        return f"in/{self.folder.name}"


@dataclass(frozen=True)
class Pool:
    """The machines' shape, which is the same for every engine."""

    workers: int
    slots: int
    memory: str
    cores: str
    control_cores: str
    first_port: int


@dataclass(frozen=True)
class Faults:
    """Seconds from the first submission. The victims are the original workers, in order."""

    lose_at_s: tuple[float, ...] = ()
    pause_at_s: tuple[float, ...] = ()
    kill_leader_at_s: tuple[float, ...] = ()

    def steps(self) -> list[tuple[float, str, int]]:
        """Each (time, action, victim), in order."""
        steps = [(at_s, "lose", victim) for victim, at_s in enumerate(self.lose_at_s)]
        steps += [(at_s + REPLACE_AFTER_S, "replace", victim) for victim, at_s in enumerate(self.lose_at_s)]
        steps += [(at_s, "pause", len(self.lose_at_s) + victim) for victim, at_s in enumerate(self.pause_at_s)]
        steps += [(at_s, "kill_leader", 0) for at_s in self.kill_leader_at_s]
        return sorted(steps)


@dataclass(frozen=True)
class Trial:
    """One night on one new cluster. With `alone`, the jobs run one after another."""

    workload: Workload
    warm_up: Workload
    pool: Pool
    faults: Faults
    folder: Path
    output_format: str
    alone: bool


@dataclass(frozen=True)
class Outcome:
    makespan_s: float
    job_s: dict[str, float]
    cpu_s: dict[str, float]
    details: Json = field(default_factory=dict)

    @property
    def small_job_p95_s(self) -> float | None:
        small = [s for name, s in self.job_s.items() if name.endswith(SMALL_JOB_SUFFIX)]
        return p95(small) if small else None


def p95(values: list[float]) -> float:
    return sorted(values)[math.ceil(0.95 * len(values)) - 1]


def seconds(ticks: Counter[str]) -> dict[str, float]:
    return {role: round(count / TICKS_PER_S, 1) for role, count in ticks.items()}
