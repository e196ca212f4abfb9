"""Arranges a workload's jobs for one run: as they are, or as the variants after its name say."""

import json
import random
import re
from collections.abc import Callable
from dataclasses import dataclass, field

from .aliases import aliased
from .pool import Failure, Json, Layout, Pool
from .s3 import Bucket
from .store import FOR_GROUP
from .writes import SCRIPTS

SMALL_JOB_SUFFIX, LARGEST_SUFFIX = "_day", "_month"
QUIET_TEAM, LOUD_TEAM = "quiet", "loud"
SUBMISSIONS_PER_S = 20
SMALL_GAP_S = 0.8
STEADY_GAP_S, STEADY_JOBS = 0.1, 300
FLOOD_ROUNDS_PER_ROUND = 7
FLOOD_DEADLINE_S = 5
CHAIN_EVERY, CHAIN_LENGTH = 8, 3
ALIASES_PER_ROUND = 1000


@dataclass
class Night:
    """WORKLOAD[+private|+apart][+xROUNDS][+DRILL].

    Each job has its `text`, and the name of the `answer` that it must give. One that reads a single `part` says which.
    """

    pool: Pool
    name: str
    tables: dict[str, str] = field(default_factory=dict)

    def __post_init__(self) -> None:
        parsed = re.fullmatch(
            rf"(([\w.-]+)(\+private|\+apart)?(?:\+x([1-9]\d*))?)(?:\+({'|'.join(DRILLS)}))?", self.name
        )
        if not parsed:
            raise Failure(
                f"{self.name} is not WORKLOAD[+private|+apart][+xROUNDS][+DRILL]. The drills: {', '.join(DRILLS)}."
            )
        self.without_drill, self.workload, self.drill = parsed[1], parsed[2], parsed[5] or ""
        self.is_private, self.rounds = bool(parsed[3]), int(parsed[4] or 1)
        self.parts, self.is_apart = self.stored(), parsed[3] == "+apart"
        if self.is_apart and (self.pool.part or self.parts[0]["kind"] == "totals"):
            raise Failure(f"{self.name} needs a pool that is not split, and a workload whose parts have answers.")
        if self.pool.part and self.parts[0]["kind"] == "totals":
            # Every part has rows of every key, so some of the parts have no known answer.
            size, self.workload = len(self.pool.stores), self.workload + FOR_GROUP
            if f",group={size}," not in f"{self.parts[0]['recipe'][0]},":
                raise Failure(f"Pools that are split off need totals of their own. Add group={size} to its recipe.")
            self.parts = self.stored()
        if self.pool.layout == Layout.LOOPBACK and (self.is_private or self.rounds > 1 or self.parts[0]["copies"] > 1):
            raise Failure(f"{self.name} needs the router, which a pool on loopback lacks. Use `bench/drive local`.")

    def stored(self) -> list[Json]:
        found = [Bucket(self.pool, host).get(f"workloads/{self.workload}") for host in self.pool.stores]
        parts = [json.loads(part) for part in found if part]
        if len(parts) < len(found) or any(part["recipe"] != parts[0]["recipe"] for part in parts):
            raise Failure(f"Not every store has the same workload {self.workload}. Load it first.")
        return parts

    @property
    def data(self) -> str:
        return f"in/{self.workload}"

    @property
    def needs_clean_s(self) -> bool:
        return self.drill in ("trickle", "flood", "deadlines")

    def arrange(self, clean_s: float) -> list[Json]:
        """The jobs, whose tables are then in `tables`. Some drills are paced by the length of a clean run."""
        return DRILLS[self.drill](self, clean_s) if self.drill else self.as_they_are()

    def as_they_are(self) -> list[Json]:
        jobs = self.repeated("", self.rounds)
        return jobs if self.rounds == 1 else spaced(jobs, 1 / SUBMISSIONS_PER_S)

    def repeated(self, suffix: str, rounds: int) -> list[Json]:
        chosen = [job for job in self.parts[0]["jobs"] if job["name"].endswith(suffix)]
        if not chosen:
            raise Failure(f"{self.name} needs jobs whose names end in {suffix}, as the night has.")
        return [self.in_round(job, number) for number in range(rounds) for job in chosen]

    def in_round(self, job: Json, number: int) -> Json:
        """Each round, and with private tables each team, reads the tables under other names. So no cache serves two."""
        workload = self.parts[0]
        teams = sorted({other["team"] for other in workload["jobs"]})
        alias = number % self.rounds * ALIASES_PER_ROUND + (1 + teams.index(job["team"]) if self.is_private else 0)
        part = teams.index(job["team"]) % len(self.parts)
        only = f"on-{part}-of-{len(self.parts)}/" if self.is_apart else ""
        texts = {which: job[which] for which in ("text", *SCRIPTS) if which in job}
        for table, folder in workload["tables"].items():
            if re.search(rf"\b{table}\b", job["text"], re.IGNORECASE):
                name = f"{table}_{alias}" if alias else table
                texts = {which: re.sub(rf"\b{table}\b", name, text) if alias else text for which, text in texts.items()}
                self.tables[name] = aliased(only + folder, alias, workload["copies"])
        # The first number in an output's name picks its store, so the round's comes after it.
        name = re.sub(r"^[^_]+", rf"\g<0>r{number}", job["name"]) if number else job["name"]
        names = {"name": name, "answer": job["name"], "sql": f"sql/{name}.sql"}
        return job | texts | names | ({"part": part} if self.is_apart else {})


def spaced(jobs: list[Json], gap_s: float) -> list[Json]:
    return [job | {"submit_at_s": round(place * gap_s, 3)} for place, job in enumerate(jobs)]


def trickle(night: Night, clean_s: float) -> list[Json]:
    """The larger jobs come first, and the small ones at random through most of the night."""
    larger = [job for job in night.repeated("", night.rounds) if not job["name"].endswith(SMALL_JOB_SUFFIX)]
    draws = random.Random(1)
    small = night.repeated(SMALL_JOB_SUFFIX, night.rounds)
    arrivals = [job | {"submit_at_s": draws.uniform(0, 0.85 * clean_s)} for job in small]
    return spaced(larger, 1 / SUBMISSIONS_PER_S) + arrivals


def flood(night: Night, clean_s: float, deadline_s: float | None = None) -> list[Json]:
    """One team has the largest jobs. Another offers small ones faster than its half of the pool can take."""
    quiet = [job | {"team": QUIET_TEAM, "submit_at_s": 0} for job in night.repeated(LARGEST_SUFFIX, night.rounds)]
    small = night.repeated(SMALL_JOB_SUFFIX, FLOOD_ROUNDS_PER_ROUND * night.rounds)
    loud: list[Json] = [job | {"team": LOUD_TEAM} for job in spaced(small, 0.6 * clean_s / len(small))]
    if deadline_s is not None:
        loud = [job | {"deadline_s": job["submit_at_s"] + deadline_s} for job in loud]
    return quiet + loud


def chains(night: Night, _clean_s: float) -> list[Json]:
    """Of every eight jobs, the first three run one after another."""
    jobs = night.as_they_are()
    return [
        job | {"after": [jobs[place - 1]["name"]]} if 0 < place % CHAIN_EVERY < CHAIN_LENGTH else job
        for place, job in enumerate(jobs)
    ]


DRILLS: dict[str, Callable[[Night, float], list[Json]]] = {
    # The engine submits each of these when the one before has ended.
    "alone": lambda night, _: spaced(night.repeated("", night.rounds), 0),
    "small": lambda night, _: spaced(night.repeated(SMALL_JOB_SUFFIX, 1), SMALL_GAP_S),
    "steady": lambda night, _: spaced(night.repeated("", STEADY_JOBS)[:STEADY_JOBS], STEADY_GAP_S),
    # The engine adds a hostile team, and the spare workers join with stale keys.
    "hostile": lambda night, _: night.as_they_are(),
    "chains": chains,
    "trickle": trickle,
    "flood": flood,
    "deadlines": lambda night, clean_s: flood(night, clean_s, FLOOD_DEADLINE_S),
}
