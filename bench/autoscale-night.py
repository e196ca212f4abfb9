"""Runs a night under the example autoscaler, from no workers, and on the smallest fixed pool that meets its deadlines.

    PYTHONPATH=clients/python/src python3 bench/autoscale-night.py FOLDER even|waves|new [TIMES_AS_LONG [SEED]]

In `even`, like jobs come at once. In `waves`, unlike ones come in three waves, some after others. `new` is `even` with
jobs that have never run. A seed makes each job up to 40% smaller or larger. It needs 10 idle cores.
A fixed pool counts only from the first submission to the last end. The autoscaler's workers count for as long as
their processes live. `AUTOSCALERS` may name other files than the example, to run in turn.
"""

import os
import random
import subprocess
import sys
import threading
import time
from dataclasses import dataclass, replace
from datetime import UTC, datetime, timedelta
from pathlib import Path

from daybreak import Client
from daybreak.connection import LeaderConnection, read_cluster_file

ROOT = Path(__file__).resolve().parents[1]
DAYBREAK = str(ROOT / "daybreak")
FOLDER = Path(sys.argv[1]).resolve()
SHAPE = sys.argv[2]
TIMES = int(sys.argv[3]) if len(sys.argv) > 3 else 1
DRAW = random.Random(int(sys.argv[4])) if len(sys.argv) > 4 else None
AUTOSCALERS = os.environ.get("AUTOSCALERS", "").split() or [str(ROOT / "clients/python/examples/autoscale.py")]
MOST = 8
# Each row takes the square of its size.
SQL = "SELECT sum(levenshtein(repeat('a', size), repeat('b', size + id % 2))) AS n FROM t"
WORKER = [DAYBREAK, "worker", "--host=127.0.0.1", f"--config={FOLDER}/pool/pool.json"]


@dataclass(frozen=True)
class Job:
    name: str
    files: int
    comes_s: float = 0
    due_s: float = 45
    after: str | None = None


EVEN = [Job(f"even-{n}", 12) for n in range(16)]
WAVES = [
    *(Job(f"early-{n}", files, 0, 20) for n, files in enumerate([2, 4, 8, 16, 24])),
    Job("load", 32, 15, 40),
    Job("report", 16, 15, 40, after="load"),
    *(Job(f"side-{n}", files, 15, 50) for n, files in enumerate([4, 12, 24])),
    *(Job(f"late-{n}", files, 35, 50) for n, files in enumerate([2, 8, 16])),
]
JOBS = [
    replace(
        job,
        files=round(TIMES * job.files * (DRAW.uniform(0.6, 1.4) if DRAW else 1)),
        comes_s=TIMES * job.comes_s,
        due_s=TIMES * job.due_s,
    )
    for job in {"even": EVEN, "waves": WAVES, "new": EVEN}[SHAPE]
]


@dataclass(frozen=True)
class Night:
    took_s: float
    missed: int

    def __str__(self) -> str:
        return f"{self.took_s:.1f} s, {self.missed} missed"


def make_tables() -> None:
    FOLDER.mkdir(parents=True)
    rows = "".join(f"{n},{2000 if n < 100 else 0}\n" for n in range(400_000))
    (FOLDER / "rows.csv").write_text("id,size\n" + rows)
    (FOLDER / "copy.sql").write_text("FROM t")
    copy = ["reference", "copy.sql", "--table", "t=rows.csv", "--output", "rows.parquet"]
    subprocess.run([DAYBREAK, *copy], cwd=FOLDER, check=True, capture_output=True)
    for files in {job.files for job in JOBS}:
        (FOLDER / f"t{files}").mkdir()
        for number in range(files):
            (FOLDER / f"t{files}/{number}.parquet").write_bytes((FOLDER / "rows.parquet").read_bytes())


def night(client: Client, jobs: list[Job]) -> Night:
    began = datetime.now(UTC)
    ids: dict[str, str] = {}
    for job in jobs:
        time.sleep(max(0, job.comes_s - (datetime.now(UTC) - began).total_seconds()))
        ids[job.name] = client.submit(
            SQL,
            tables={"t": FOLDER / f"t{job.files}"},
            output=FOLDER / f"out/{job.name}.csv",
            overwrite=True,
            name=job.name,
            deadline=began + timedelta(seconds=job.due_s),
            after=[ids[job.after]] if job.after else [],
        ).id
    for each in ids.values():
        client.wait(each).check()
    took_s = (datetime.now(UTC) - began).total_seconds()
    api = LeaderConnection(*read_cluster_file(FOLDER / "pool/cluster.json"), patience_s=60)
    return Night(took_s, sum(api.send("GET", f"/v1/jobs/{each}")["deadline_state"] != "met" for each in ids.values()))


def on_fixed_pool(client: Client, count: int, jobs: list[Job]) -> Night:
    workers = [
        subprocess.Popen([*WORKER, f"--name=w{n}", f"--dir={FOLDER}/w{n}"], stderr=subprocess.DEVNULL)
        for n in range(count)
    ]
    try:
        while client.pool().workers < count:
            time.sleep(0.2)
        return night(client, jobs)
    finally:
        for worker in workers:
            worker.terminate()
        for worker in workers:
            worker.wait()
        while client.pool().workers:
            time.sleep(0.2)


def autoscaled(client: Client, example: str, jobs: list[Job]) -> tuple[Night, list[int]]:
    """Also return the number of workers' processes at each tenth of a second."""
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
            result = night(client, jobs)
            over.set()
            counter.join()
        finally:
            autoscaler.terminate()
    return result, counts


def best_fixed(client: Client, count: int) -> float | None:
    """Return the least worker-seconds that met every deadline. The search begins at `count`."""
    used_s: dict[int, float | None] = {}
    while 0 < count <= MOST and count not in used_s:
        result = on_fixed_pool(client, count, JOBS)
        print(f"{count} workers: {result}, {count * result.took_s:.0f} worker-s", flush=True)
        used_s[count] = None if result.missed else count * result.took_s
        count += 1 if result.missed else -1
    return min(filter(None, used_s.values()), default=None)


def main() -> None:
    make_tables()
    up = ["up", "--dir", str(FOLDER / "pool"), "--workers", "0", "--slots", "1", "--memory", "1g"]
    subprocess.run([DAYBREAK, *up], check=True, capture_output=True)
    os.environ["DAYBREAK_CLUSTER"] = str(FOLDER / "pool/cluster.json")
    try:
        client = Client.from_file()
        used_s: list[float] = []
        for number, example in enumerate(AUTOSCALERS):
            last = on_fixed_pool(client, MOST, [replace(job, comes_s=0) for job in JOBS])
            print(f"last night, all at once: {MOST} workers, {last.took_s:.1f} s", flush=True)
            tonight = [replace(job, name=f"new-{number}-{job.name}") for job in JOBS] if SHAPE == "new" else JOBS
            scaled, counts = autoscaled(client, example, tonight)
            used_s.append(sum(counts) / 10)
            print(f"autoscaled: {scaled}, {used_s[-1]:.0f} worker-s; every 3 s: {counts[::30]}", flush=True)
        if best_s := best_fixed(client, round(MOST * last.took_s / max(job.due_s for job in JOBS))):
            print("ratio", *(f"{each / best_s:.3f}" for each in used_s))
    finally:
        subprocess.run([DAYBREAK, "down", "--dir", str(FOLDER / "pool")], check=True)


if __name__ == "__main__":
    main()
