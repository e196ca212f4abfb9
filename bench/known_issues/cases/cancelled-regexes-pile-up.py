"""A long search for a regular expression goes on after its job is cancelled. However many jobs a team submits and
cancels, no more searches run at once than the worker has slots, and the worker lives.
"""

import random
from contextlib import suppress
from pathlib import Path

import pyarrow
import pyarrow.parquet

from rig import verdict
from trial import brief, need, process_stat, trial, until

SQL = "SELECT regexp_matches(s, '[ab]*a[ab]{100}[cd]') AS found FROM t"


def searches(worker: dict) -> int:
    count = 0
    for task in Path(f"/proc/{worker['pid']}/task").glob("*"):
        with suppress(OSError):
            count += "(long-call" in (stat := (task / "stat").read_text()) and stat.rpartition(")")[2].split()[0] == "R"
    return count


def case(cancel: bool) -> tuple[bool, str]:
    with trial(280) as pool:
        pool.must(*pool.up_args(1), "--coordinators", 1)
        worker, text = (
            pool.nodes("worker")[0],
            "c" + random.Random(1).randbytes(10_000_000).translate(b"ab" * 128).decode(),
        )
        pyarrow.parquet.write_table(
            pyarrow.table({"s": [text]}), pool.home / "t.parquet", use_dictionary=False, write_statistics=False
        )
        pool.put("in/t.parquet", (pool.home / "t.parquet").read_bytes())
        most = 0
        rounds = 0
        while rounds < (20 if cancel else 2):
            rounds += 1
            jobs, had = [pool.submit(SQL, t="in") for _ in range(2)], searches(worker)
            until(lambda: searches(worker) >= had + 2, 3)
            most = max(most, searches(worker))
            for job in jobs:
                (
                    pool.cancel(job["id"])
                    if cancel
                    else need(pool.wait(job, 100)["state"] == "succeeded", "a job that was left alone did not succeed")
                )
            if died := not process_stat(worker):
                break
        other = pool.run("SELECT 1 AS x", team="b")
        lost = [event["text"] for event in pool.get("/v1/pool")["events"] if event["kind"] == "worker_lost"]
        return (
            most <= 2 and not lost,
            (
                f"{2 * rounds} jobs were {'cancelled' if cancel else 'left to end'}: up to {most} searches ran at once"
                f" on 2 slots; the worker {'died' if died else 'lives'}; another team's job is {brief(other)};"
                f" {lost[-2:]}"
            ),
        )


control = case(False)
need(*control)
holds, figure = case(True)
verdict(holds, f"{control[1]}\n{figure}")
