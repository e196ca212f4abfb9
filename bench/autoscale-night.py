"""Runs a night under the example autoscaler, from no workers, and on the smallest fixed pool that meets its deadlines.

    PYTHONPATH=clients/python/src python3 bench/autoscale-night.py FOLDER [JOBS] [DEADLINE_S]

It needs about 28 idle cores. A fixed pool counts only from the first submission to the last end. The autoscaler's
workers count for as long as their processes live.
"""

import math
import os
import subprocess
import sys
import threading
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

from daybreak import Client

ROOT = Path(__file__).resolve().parents[1]
DAYBREAK = str(ROOT / "daybreak")
FOLDER = Path(sys.argv[1]).resolve()
JOBS = int(sys.argv[2]) if len(sys.argv) > 2 else 24
DEADLINE_S = float(sys.argv[3]) if len(sys.argv) > 3 else 90
MOST = min(12, JOBS)
SLOTS = 2
FILES = 32
# Each row takes the square of its size.
SQL = "SELECT sum(levenshtein(repeat('a', size), repeat('b', size + id % 2))) AS n FROM t"
WORKER = [DAYBREAK, "worker", "--host=127.0.0.1", f"--config={FOLDER}/pool/pool.json"]


def make_table() -> None:
    (FOLDER / "t").mkdir(parents=True)
    rows = "".join(f"{n},{2000 if n < 100 else 0}\n" for n in range(400_000))
    (FOLDER / "rows.csv").write_text("id,size\n" + rows)
    (FOLDER / "copy.sql").write_text("FROM t")
    copy = ["reference", "copy.sql", "--table", "t=rows.csv", "--output", "t/0.parquet"]
    subprocess.run([DAYBREAK, *copy], cwd=FOLDER, check=True, capture_output=True)
    for number in range(1, FILES):
        (FOLDER / f"t/{number}.parquet").write_bytes((FOLDER / "t/0.parquet").read_bytes())


def night(client: Client) -> float:
    """Return its makespan. All its jobs have one deadline."""
    began = time.monotonic()
    due = datetime.now(UTC) + timedelta(seconds=DEADLINE_S)
    jobs = [
        client.submit(
            SQL, tables={"t": FOLDER / "t"}, output=FOLDER / f"out/{n}.csv", name=f"{n}", deadline=due, overwrite=True
        )
        for n in range(JOBS)
    ]
    for job in jobs:
        client.wait(job.id).check()
    return time.monotonic() - began


def on_fixed_pool(client: Client, count: int) -> float:
    workers = [
        subprocess.Popen([*WORKER, f"--name=w{n}", f"--dir={FOLDER}/w{n}"], stderr=subprocess.DEVNULL)
        for n in range(count)
    ]
    try:
        while client.pool().workers < count:
            time.sleep(0.2)
        return night(client)
    finally:
        for worker in workers:
            worker.terminate()
        for worker in workers:
            worker.wait()
        while client.pool().workers:
            time.sleep(0.2)


def autoscaled(client: Client) -> tuple[float, list[int]]:
    """Also return the number of workers' processes at each tenth of a second."""
    example = str(ROOT / "clients/python/examples/autoscale.py")
    command = [sys.executable, example, str(MOST), *WORKER, "--name={name}", f"--dir={FOLDER}/{{name}}"]
    counts: list[int] = []
    over = threading.Event()

    def count(parent: int) -> None:
        while not (over.is_set() and counts[-1] == 0):
            states = subprocess.run(["ps", "-o", "stat=", "--ppid", str(parent)], capture_output=True, check=False)
            alive = sum(not state.startswith(b"Z") for state in states.stdout.split())
            counts.extend([alive] * (int(10 * (time.monotonic() - began)) + 1 - len(counts)))
            time.sleep(0.1)

    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as autoscaler:
        began = time.monotonic()
        counter = threading.Thread(target=count, args=[autoscaler.pid], daemon=True)
        counter.start()
        try:
            took_s = night(client)
            over.set()
            counter.join()
        finally:
            autoscaler.terminate()
    return took_s, counts


def main() -> None:
    make_table()
    up = ["up", "--dir", str(FOLDER / "pool"), "--workers", "0", "--slots", str(SLOTS), "--memory", "1g"]
    subprocess.run([DAYBREAK, *up], check=True, capture_output=True)
    os.environ["DAYBREAK_CLUSTER"] = str(FOLDER / "pool/cluster.json")
    try:
        client = Client.from_file()
        first_s = on_fixed_pool(client, MOST)
        print(f"last night: {MOST} workers, {first_s:.1f} s", flush=True)
        took_s, counts = autoscaled(client)
        used_s = sum(counts) / 10
        print(f"autoscaled: {took_s:.1f} s, {used_s:.0f} worker-s; every 5 s: {counts[::50]}", flush=True)
        # A smaller pool wastes less, so the search begins a little low.
        for count in range(math.ceil(0.9 * MOST * first_s / DEADLINE_S), MOST + 1):
            took_s = on_fixed_pool(client, count)
            print(f"{count} workers: {took_s:.1f} s, {count * took_s:.0f} worker-s", flush=True)
            if took_s <= DEADLINE_S:
                print(f"ratio {used_s / (count * took_s):.3f}")
                return
    finally:
        subprocess.run([DAYBREAK, "down", "--dir", str(FOLDER / "pool")], check=True)


if __name__ == "__main__":
    main()
