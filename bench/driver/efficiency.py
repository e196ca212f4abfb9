"""Sets a large pool's runs against those of small pools on the same machines."""

import statistics
from collections import defaultdict

from .pool import Json
from .timetable import DIVISIONS

WHOLE, CONTROL, LONE = "whole", "control", "lone"
TITLES = (
    "Run",
    "Whole pool, s",
    "Control, s",
    "Efficiency",
    "Lone pool, s",
    "Efficiency",
    "Small jobs' p95 / control's",
)


def kind_of(run: Json) -> str:
    return WHOLE if "pools" not in run else CONTROL if len(run["pools"]) > 1 else LONE


def table(runs: list[Json]) -> str:
    """Medians of the right runs, with their ranges. Efficiency is the small pool's time over the whole's."""
    alike: defaultdict[str, defaultdict[str, list[Json]]] = defaultdict(lambda: defaultdict(list))
    for run in runs:
        if run["scenario"] != "warm" and not run["problems"]:
            engine = [word for word in run["engine"].split() if word.partition("=")[0] not in DIVISIONS]
            alike[f"{' '.join(engine)} {run['workload']}:{run['scenario']}"][kind_of(run)].append(run)
    rows = [TITLES, ["---"] * len(TITLES), *([name, *cells(kinds)] for name, kinds in alike.items())]
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)


def cells(kinds: dict[str, list[Json]]) -> list[str]:
    def figures(kind: str, name: str) -> list[float]:
        return [run[name] for run in kinds[kind] if run[name]]

    def shown(kind: str) -> str:
        times = figures(kind, "makespan_s")
        spread = f" ({min(times):.1f} to {max(times):.1f})" if len(times) > 1 else ""
        return f"{statistics.median(times):.1f}{spread}" if times else ""

    def ratio(above: str, below: str, name: str, form: str) -> str:
        top, bottom = figures(above, name), figures(below, name)
        return format(statistics.median(top) / statistics.median(bottom), form) if top and bottom else ""

    against = [cell for kind in (CONTROL, LONE) for cell in (shown(kind), ratio(kind, WHOLE, "makespan_s", ".0%"))]
    return [shown(WHOLE), *against, ratio(WHOLE, CONTROL, "small_job_p95_s", ".2f")]
