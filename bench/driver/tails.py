"""Why a run's last jobs were last, by the leader's account of their stages."""

import math
from collections import defaultdict

from .drills import moment
from .pool import Json

PATH_TITLES = ("The last job's path", "Splits", "Began, s", "Half done", "90%", "Ended", "Its last task")
LAST_JOBS = 0.1
# A worker is slow if it has lately taken this many times as long as the pool.
SLOW = 1.5
STORE = "Waiting for the store"


def by_end(jobs: dict[str, Json]) -> list[Json]:
    return sorted(jobs.values(), key=lambda job: moment(job["status"]["finished_at"]), reverse=True)


def path_of(job: Json) -> list[Json]:
    """Its last stage, the input of that which ended last, and so on; the earliest first."""
    stages = {stage["id"]: stage for stage in job["profile"]["stages"] if stage.get("finished_at")}
    path: list[Json] = []
    candidates = list(stages.values())
    while candidates:
        path.insert(0, max(candidates, key=lambda stage: moment(stage["finished_at"])))
        candidates = [stages[number] for number in path[0]["inputs"] if number in stages]
    return [stage for stage in path if stage.get("started_at")]


def done_s(stage: Json) -> dict[int, float]:
    """Seconds from its start, by percentage. A stage of under a second has none."""
    return {done["percent"]: done["at_s"] for done in (stage.get("tail") or {"done": []})["done"]}


def cause(stage: Json) -> str:
    """What its last task spent most of its time on."""
    task = stage["tail"]["last_tasks"][0]
    working = "A slower machine" if task["worker_slowness"] >= SLOW else "More work, or a shared core"
    late = "Done again, after a fault or a slow try" if stage["splits_redone"] else "Waiting at the leader"
    # Tasks that the store holds up fail, are duplicated, or keep others at the leader. So the last one is late too.
    is_held_up = stage["account"].get("store_wait_s", 0) > stage["slot_s"]
    blocked = STORE if is_held_up else "Waiting for the store, a disk or memory"
    spent: defaultdict[str, float] = defaultdict(float)
    spent[STORE if is_held_up else late] += task["assigned_s"] - done_s(stage).get(50, 0)
    spent["Waiting for peers' runs"] += task["input_wait_s"]
    spent["Waiting for a slot"] += task["started_s"] - task["assigned_s"] - task["input_wait_s"]
    spent[blocked] += task["ended_s"] - task["started_s"] - task["slot_s"] + task["blocked_s"]
    spent[working] += task["slot_s"] - task["blocked_s"]
    return max(spent, key=lambda name: spent[name])


def causes(jobs: dict[str, Json]) -> list[list[str]]:
    """For the mean of the last jobs: the time from 90% to the end in the stages on its path."""
    last = by_end(jobs)[: math.ceil(LAST_JOBS * len(jobs))]
    tails_s = defaultdict(list)
    for stage in (stage for job in last for stage in path_of(job)):
        if 100 in (done := done_s(stage)):
            tails_s[cause(stage)].append(done[100] - done[90])
    ranked = sorted(tails_s.items(), key=lambda item: -sum(item[1]))
    return [[name, f"{sum(times) / len(last):.1f}", f"{len(times) / len(last):.1f}"] for name, times in ranked]


def last_path(jobs: dict[str, Json], began: float) -> list[list[str]]:
    def row(stage: Json) -> list[str]:
        start_s, done = moment(stage["started_at"]) - began, done_s(stage)
        between = [f"{start_s + done[percent]:.1f}" if percent in done else "" for percent in (50, 90)]
        times = [f"{start_s:.1f}", *between, f"{moment(stage['finished_at']) - began:.1f}"]
        return [stage["label"], str(stage["splits"]), *times, cause(stage) if 100 in done else ""]

    return [row(stage) for stage in path_of(by_end(jobs)[0])]
