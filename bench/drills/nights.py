"""Makes long nights out of the benchmark's.

Each round of its jobs reads the tables under other names and paths, so no cache serves two rounds.
"""

import json
import os
import random
import re
import shutil
from pathlib import Path

from harness.model import SMALL_JOB_SUFFIX, Json

LARGEST_SUFFIX = "_month"
QUIET_TEAM, LOUD_TEAM = "quiet", "loud"
SUBMISSIONS_PER_S = 20
ALONE_GAP_S = 0.8
FLOOD_ROUNDS_PER_ROUND = 7
FLOOD_DEADLINE_S = 5


def original_name(name: str) -> str:
    """The benchmark's job that this one repeats, and whose answer it has."""
    return name.split("_", 1)[1]


class LongNights:
    def __init__(self, source: Path, folder: Path, rounds: int, length_s: float, seed: int) -> None:
        self.source, self.folder, self.rounds, self.length_s = source.resolve(), folder, rounds, length_s
        self.night: Json = json.loads((source / "night.json").read_text())
        self.random = random.Random(seed)

    def write(self) -> None:
        (self.folder / "sql").mkdir(parents=True)
        (self.folder / "data").mkdir()
        (self.folder / "expected").symlink_to(self.source / "expected")
        tables = {}
        for number in range(self.rounds):
            for table, path in self.night["tables"].items():
                name = f"r{number}_{table}"
                shutil.copytree(self.source / "data" / path, self.folder / "data" / name, copy_function=os.link)
                tables[name] = name
        nights = {
            "once": self.all_at_once(1),
            "night": self.all_at_once(self.rounds),
            "trickle": self.trickle(),
            "alone": self.alone(),
            "flood": self.flood(None),
            "deadlines": self.flood(FLOOD_DEADLINE_S),
        }
        for kind, jobs in nights.items():
            (self.folder / f"{kind}.json").write_text(json.dumps({"tables": tables, "jobs": jobs}, indent=1))

    def all_at_once(self, rounds: int) -> list[Json]:
        return spaced(self.repeated("", rounds), 1 / SUBMISSIONS_PER_S)

    def trickle(self) -> list[Json]:
        """The larger jobs come first, and the small ones at random through most of the night."""
        jobs = self.repeated("", self.rounds)
        larger = spaced([job for job in jobs if not job["name"].endswith(SMALL_JOB_SUFFIX)], 1 / SUBMISSIONS_PER_S)
        small = self.repeated(SMALL_JOB_SUFFIX, self.rounds)
        return larger + [job | {"submit_at_s": self.random.uniform(0, 0.85 * self.length_s)} for job in small]

    def alone(self) -> list[Json]:
        return spaced(self.repeated(SMALL_JOB_SUFFIX, 1), ALONE_GAP_S)

    def flood(self, deadline_s: float | None) -> list[Json]:
        """One team has the largest jobs. Another offers small ones faster than its half of the pool can take."""
        quiet = [job | {"team": QUIET_TEAM, "submit_at_s": 0} for job in self.repeated(LARGEST_SUFFIX, self.rounds)]
        small = self.repeated(SMALL_JOB_SUFFIX, FLOOD_ROUNDS_PER_ROUND * self.rounds)
        loud: list[Json] = [job | {"team": LOUD_TEAM} for job in spaced(small, 0.6 * self.length_s / len(small))]
        if deadline_s is not None:
            loud = [job | {"deadline_s": job["submit_at_s"] + deadline_s} for job in loud]
        return quiet + loud

    def repeated(self, suffix: str, rounds: int) -> list[Json]:
        chosen = [job for job in self.night["jobs"] if job["name"].endswith(suffix)]
        return [self.in_round(job, number) for number in range(rounds) for job in chosen]

    def in_round(self, job: Json, number: int) -> Json:
        name = f"r{number}_{job['name']}"
        sql = re.sub(
            rf"\b(FROM|JOIN) ({'|'.join(self.night['tables'])})\b",
            rf"\1 r{number % self.rounds}_\2",
            (self.source / job["sql"]).read_text(),
        )
        (self.folder / "sql" / f"{name}.sql").write_text(sql)
        return job | {"name": name, "sql": f"sql/{name}.sql"}


def spaced(jobs: list[Json], gap_s: float) -> list[Json]:
    return [job | {"submit_at_s": round(place * gap_s, 3)} for place, job in enumerate(jobs)]
