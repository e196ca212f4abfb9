"""How the machines of one step wait for each other, and hand in their figures: as objects beside the records.

A signal says only that a point of the timetable was reached, and what was measured there.
"""

import json
import time
from collections.abc import Iterable
from contextlib import suppress

from .pool import Failure, Json, Machine, Pool, Role
from .s3 import RECORDS, Bucket

POLL_S = 0.1
# The client's store also has the cluster's records, so all machines together ask it no more often than this.
POLLS_PER_S = 300
POLLS_PER_CHECK = 10
START_PATIENCE_S = 180
PATIENCE_S = 20
FAILED = "failed"


class Signals:
    def __init__(self, pool: Pool, step: str) -> None:
        self.records, self.prefix = Bucket(pool, pool.client, RECORDS), f"steps/{step}/"
        self.give_up = time.monotonic() + START_PATIENCE_S
        self.least_gap_s, self.polls = len(pool.hosts) / POLLS_PER_S, 0
        self.own_failure = ""

    @property
    def lag_s(self) -> float:
        """By then, a machine that waits for a signal has seen it."""
        return POLL_S + max(POLL_S, self.least_gap_s)

    def put(self, name: str, figures: Json | None = None) -> None:
        self.records.put(self.prefix + name, json.dumps(figures or {}).encode())

    def get(self, name: str) -> Json | None:
        try:
            content = self.records.get(self.prefix + name)
        except OSError as error:
            if time.monotonic() > self.give_up:
                raise Failure(f"The client's store does not answer. Is the step running there? {error}") from error
            return None
        self.give_up = time.monotonic() + PATIENCE_S
        return None if content is None else json.loads(content)

    def poll(self, name: str, seconds: float, every_s: float = POLL_S) -> Json | None:
        """The signal, if it comes in time."""
        deadline = time.monotonic() + seconds
        while True:
            if (figures := self.get(name)) is not None:
                return figures
            self.polls += 1
            if self.polls % POLLS_PER_CHECK == 0:
                self.check()
            if (left_s := deadline - time.monotonic()) <= 0:
                return None
            time.sleep(min(max(every_s, self.least_gap_s), left_s))

    def wait(self, name: str, seconds: float = float("inf"), every_s: float = POLL_S) -> Json:
        if (figures := self.poll(name, seconds, every_s)) is None:
            raise Failure(f"Waited {seconds:.0f} s for {name}. See that machine's output.")
        return figures

    def gather(self, name: str, hosts: Iterable[str], seconds: float) -> dict[str, Json]:
        return {host: self.wait(f"{name}/{host}", seconds) for host in hosts}

    def meet(self, point: str, machine: Machine, seconds: float) -> None:
        """Returns when every machine of that one's pool has come to this point."""
        if machine.role == Role.CLIENT:
            self.put(f"{point}/asked")
            self.gather(point, machine.pool.hosts[1:], seconds)
            self.put(f"{point}/all")
        else:
            self.wait(f"{point}/asked")
            self.put(f"{point}/{machine.host}")
            self.wait(f"{point}/all")

    def check(self) -> None:
        if self.own_failure:
            raise Failure(self.own_failure)
        if failure := self.get(FAILED):
            raise Failure(f"On {failure['host']}: {failure['reason']}")

    def fail(self, host: str, error: BaseException) -> None:
        reason = str(error) if isinstance(error, Failure) else repr(error)
        self.own_failure = self.own_failure or reason
        with suppress(OSError):
            if not self.records.get(self.prefix + FAILED):
                self.put(FAILED, {"host": host, "reason": reason})
