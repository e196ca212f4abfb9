"""The figures that come from watching Daybreak's pool during a run."""

from datetime import datetime

from .nights import LOUD_TEAM, QUIET_TEAM, Night
from .pool import Json

BUSY_JOBS = 4

Samples = list[tuple[float, Json]]


def pool_figures(night: Night, planned: list[Json], ended: list[Json], samples: Samples) -> Json:
    """The samples are the leader's `/v1/pool`, from just before the run until just after it."""
    if not samples:
        return {}
    began = moment(samples[0][1]["now"])
    events = {(moment(event["at"]), event["text"]) for _, pool in samples for event in pool["events"]}
    figures: Json = {"events": [f"{at - began:.1f} s: {text}" for at, text in sorted(events) if at > began]}
    silences = {(e["at"], e["node"]) for _, pool in samples for e in pool["events"] if "went silent" in e["text"]}
    figures["silences"] = [node for at, node in sorted(silences) if moment(at) > began]
    figures["idle_when_busy"] = idle_when_busy(samples)
    if night.drill in ("flood", "deadlines"):
        teams = {job["name"]: job["team"] for job in planned}
        ends = {team: max(j["finished_s"] for j in ended if teams[j["name"]] == team) for team in set(teams.values())}
        figures |= quiet_share(ends, samples)
    return figures


def progress(samples: Samples) -> str:
    """Tells a run that had stalled from one that was only slow. A new leader's count starts again."""
    if not samples:
        return ""
    fifths = [samples[(len(samples) - 1) * fifth // 5][1]["slot_s"] for fifth in range(6)]
    useful = ", ".join(f"{slot_s['useful'] - fifths[0]['useful']:.0f}" for slot_s in fifths[1:])
    return f", with {useful} useful slot-seconds after each fifth"


def forecast_figures(statuses: list[Json], samples: Samples) -> Json:
    """The night's length as the leader last forecast it before each tenth of it. It is None where there was none."""
    if not (statuses and all(status.get("finished_at") for status in statuses)):
        return {}
    began = min(moment(status["submitted_at"]) for status in statuses)
    length_s = max(moment(status["finished_at"]) for status in statuses) - began

    def forecast_s(at_s: float) -> float | None:
        told = [pool.get("forecast") for _, pool in samples if moment(pool["now"]) <= began + at_s]
        return round(moment(told[-1]) - began, 1) if told and told[-1] else None

    half_way_s = forecast_s(length_s / 2)
    return {
        "forecasts_s": [forecast_s(length_s * tenth / 10) for tenth in range(1, 10)],
        "forecast_error": None if half_way_s is None else round(half_way_s / length_s - 1, 3),
    }


def moment(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


def idle_when_busy(samples: Samples) -> float | None:
    """The part of slot time that no task held while several jobs were unfinished, so that work was surely ready."""
    busy = [pool["slot_s"] for _, pool in samples if pool["jobs_unfinished"] >= BUSY_JOBS and pool["tasks_running"]]
    used: dict[str, float] = {use: busy[-1][use] - busy[0][use] for use in busy[0]} if busy else {}
    return round(used["idle"] / sum(used.values()), 4) if sum(used.values()) else None


def quiet_share(ends_s: dict[str, float], samples: Samples) -> Json:
    """The quiet team's part of the slot time that was used until it ended. Half is fair."""
    then = min(samples, key=lambda sample: abs(sample[0] - samples[0][0] - ends_s[QUIET_TEAM]))
    first, last = ({team["team"]: team["slot_s"] for team in pool["teams"]} for _, pool in (samples[0], then))
    quiet, loud = (last.get(team, 0) - first.get(team, 0) for team in (QUIET_TEAM, LOUD_TEAM))
    return {
        "quiet_share": round(quiet / (quiet + loud), 3),
        "flood_outlasts_it_s": round(ends_s[LOUD_TEAM] - ends_s[QUIET_TEAM], 1),
    }
