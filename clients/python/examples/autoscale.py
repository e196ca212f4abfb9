"""Keeps a pool at the size that its deadlines need, by starting and stopping workers.

    autoscale.py MOST daybreak worker --config pool.json --host HOST --name {name} --dir /var/tmp/{name}

It runs the command for each worker that it adds, up to MOST of them, and ends one with SIGTERM, which drains it.
The pool may begin with no workers. In a cloud, set the size of a group of machines instead.
"""

import signal
import subprocess
import sys
import time
import uuid
from collections import deque
from contextlib import suppress

from daybreak import Client, Unreachable

EVERY_S = 1
# What a start and a stop cost is wasted, but a spare worker is not: it does work that is due later. So a pool that has
# workers grows only to what this many readings in a row ask for, since the number leaps as a deadline gets near.
READINGS_TO_GROW = 2
# And it shrinks only to the most that was so asked for in this many. Once no job is left, all go at once.
READINGS_TO_SHRINK = 15


def follow(most: int, command: list[str], added: list[subprocess.Popen[bytes]]) -> None:
    client = Client.from_file()
    permanent = client.pool().workers
    readings: deque[int] = deque(maxlen=READINGS_TO_GROW)
    asked: deque[int] = deque(maxlen=READINGS_TO_SHRINK)
    while True:
        with suppress(Unreachable):
            readings.append(client.pool().workers_needed)
            asked.append(min(readings))
            if not readings[-1]:
                readings.clear()
                asked.clear()
        wanted = min(most, max([permanent, *asked]) - permanent)
        added[:] = [worker for worker in added if worker.poll() is None]
        while len(added) < wanted:
            name = f"added-{uuid.uuid4().hex[:8]}"
            added.append(subprocess.Popen([word.replace("{name}", name) for word in command]))
        while len(added) > wanted:
            added.pop().terminate()
        time.sleep(EVERY_S)


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    workers: list[subprocess.Popen[bytes]] = []
    try:
        follow(int(sys.argv[1]), sys.argv[2:], workers)
    finally:
        for each in workers:
            each.terminate()
