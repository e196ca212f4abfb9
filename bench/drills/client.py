"""Runs each night of a timetable, checks it, and prints its figures as a line of JSON."""

import json
import statistics
import subprocess
import time
from datetime import datetime
from pathlib import Path

from harness.model import SMALL_JOB_SUFFIX, Json, p95

from . import answers
from .nights import LOUD_TEAM, QUIET_TEAM, original_name
from .pool import BUCKET, DAYBREAK, ask
from .timetable import DRILLS, ONE_FAULT_AT, Turn, sleep_until

SAMPLE_EVERY_S = 0.5
BUSY_JOBS = 4


def run(folder: Path, data: str, turn: Turn) -> None:
    sleep_until(turn.begin)
    report_file = folder / f"{turn.name}.report.json"
    places = ["--data", data, "--output", f"s3://{BUCKET}/out/{turn.name}"]
    command = [DAYBREAK, "night", str(folder / f"{DRILLS[turn.drill]}.json"), *places, "--report", str(report_file)]
    samples = [(time.time(), ask("/v1/pool"))]
    with (folder / f"{turn.name}.log").open("w") as log, subprocess.Popen(command, stdout=log, stderr=log) as night:
        while night.poll() is None:
            time.sleep(SAMPLE_EVERY_S)
            samples.append((time.time(), ask("/v1/pool")))
    if night.returncode:
        raise SystemExit(f"error: the night failed. See {log.name}.")
    (folder / f"{turn.name}.pool.json").write_text(json.dumps([(at, pool | {"events": []}) for at, pool in samples]))
    report = json.loads(report_file.read_text())
    jobs = {job["id"] for job in report["jobs"]}
    statuses = [job for job in ask(f"/v1/jobs?limit={len(jobs)}")["jobs"] if job["id"] in jobs]
    figures = {"night": turn.name, "late_s": round(samples[0][0] - turn.begin, 1)} | report | {"jobs": len(jobs)}
    figures["events"] = [event["text"] for event in samples[-1][1]["events"] if moment(event["at"]) > turn.begin]
    figures["workers"] = samples[0][1]["workers"]
    match turn.drill:
        case "clean":
            figures["idle_when_busy"] = idle_when_busy(samples)
        case "alone":
            (folder / "alone-seconds.json").write_text(json.dumps(small_job_seconds(statuses, by_original=True)))
            figures["median_s"] = round(statistics.median(small_job_seconds(statuses).values()), 3)
        case "trickle":
            figures |= slowdowns(statuses, json.loads((folder / "alone-seconds.json").read_text()))
        case "flood" | "deadlines":
            figures |= quiet_share(statuses, samples)
        case "death" | "pause":
            so_far = sample_at(samples, turn.at(ONE_FAULT_AT))["slot_s"]["useful"] - samples[0][1]["slot_s"]["useful"]
            figures["one_workers_share_s"] = round(so_far / samples[0][1]["workers"], 1)
            figures["jobs_touched"] = sum(bool(ask(f"/v1/jobs/{job}/detail")["profile"]["redone"]) for job in jobs)
    answers.check(folder, f"out/{turn.name}", [job["name"] for job in report["jobs"]])
    print(json.dumps(figures | {"answers": "right", "spare_s": round(turn.end - time.time())}), flush=True)


def moment(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


def sample_at(samples: list[tuple[float, Json]], at: float) -> Json:
    return min(samples, key=lambda sample: abs(sample[0] - at))[1]


def idle_when_busy(samples: list[tuple[float, Json]]) -> float:
    """The part of slot time that no task held while several jobs were unfinished, so that work was surely ready."""
    busy = [pool["slot_s"] for _, pool in samples if pool["jobs_unfinished"] >= BUSY_JOBS and pool["tasks_running"]]
    used: dict[str, float] = {use: busy[-1][use] - busy[0][use] for use in busy[0]}
    return round(used["idle"] / sum(used.values()), 4)


def small_job_seconds(statuses: list[Json], by_original: bool = False) -> dict[str, float]:
    """From the request's arrival to the commit, by the leader's clock."""
    return {
        original_name(job["name"]) if by_original else job["name"]: moment(job["finished_at"])
        - moment(job["submitted_at"])
        for job in statuses
        if job["name"].endswith(SMALL_JOB_SUFFIX)
    }


def slowdowns(statuses: list[Json], alone_s: dict[str, float]) -> Json:
    ratios = [seconds / alone_s[original_name(name)] for name, seconds in small_job_seconds(statuses).items()]
    return {
        "median_slowdown": round(statistics.median(ratios), 2),
        "p95_slowdown": round(p95(ratios), 2),
    }


def quiet_share(statuses: list[Json], samples: list[tuple[float, Json]]) -> Json:
    """The quiet team's part of the slot time that was used until it ended. Half is fair."""
    ends = {
        team: max(moment(j["finished_at"]) for j in statuses if j["team"] == team) for team in (QUIET_TEAM, LOUD_TEAM)
    }
    first, last = (
        {team["team"]: team["slot_s"] for team in pool["teams"]}
        for pool in (samples[0][1], sample_at(samples, ends[QUIET_TEAM]))
    )
    quiet, loud = (last[team] - first.get(team, 0) for team in (QUIET_TEAM, LOUD_TEAM))
    return {
        "quiet_share": round(quiet / (quiet + loud), 3),
        "flood_outlasts_it_s": round(ends[LOUD_TEAM] - ends[QUIET_TEAM], 1),
    }
