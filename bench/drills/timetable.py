"""When each night begins and what befalls it. The machines' clocks must agree."""

import time
from dataclasses import dataclass

LOSSES_AT = (0.52, 0.60, 0.68, 0.76, 0.84)
LEADER_DIES_AT = 0.64
ONE_FAULT_AT = 0.6

# The night that each drill runs.
DRILLS = {
    "warm": "once",
    "clean": "night",
    "losses": "night",
    "death": "night",
    "pause": "night",
    "alone": "alone",
    "trickle": "trickle",
    "flood": "flood",
    "deadlines": "deadlines",
}


@dataclass(frozen=True)
class Turn:
    """One night of the timetable. Times are Unix times."""

    drill: str
    begin: float
    end: float
    length_s: float

    @property
    def name(self) -> str:
        return f"{self.drill}-{self.begin:.0f}"

    def at(self, part: float) -> float:
        return self.begin + part * self.length_s


def turns(begin: float, length_s: float, entries: list[str]) -> list[Turn]:
    """Each entry is DRILL:SECONDS, which is the time allowed for the night and for checking it."""
    found = []
    for entry in entries:
        drill, _, allowed = entry.partition(":")
        if drill not in DRILLS or not allowed.isdigit():
            raise SystemExit(f"error: {entry} is not DRILL:SECONDS. The drills are {', '.join(DRILLS)}.")
        found.append(Turn(drill, begin, begin + int(allowed), length_s))
        begin = found[-1].end
    return found


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))
