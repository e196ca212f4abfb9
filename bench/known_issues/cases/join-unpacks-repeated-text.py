"""The smaller side of a join has one long text in most of its rows, and short ones in the rest. The join's table holds
the text as a dictionary until the short ones are too many, and then copies it all out at once, asking no memory for
it, so one worker after another dies of a full heap. The join should spill and succeed with no worker lost, as it
does in the control, where every row has the long text.
"""

from rig import verdict
from trial import FINAL, brief, need, process_stat, trial, until

SHOWS = "^mixed: .*[12] of 2 workers ran out of heap"

SQL = "SELECT sum(length(note || v)) AS n FROM scans JOIN notes USING (id) WHERE v < 1000000"
LONG_ROWS = {"control": 60_000, "mixed": 50_000}

with trial(400) as pool:
    pool.table("scans", 4_000_000, 4, "i % 480000 AS id, i AS v")
    pool.must(*pool.up_args(2, "512m"), "--coordinators", 1)
    for name, long in LONG_ROWS.items():
        pool.table(
            name, 60_000, 1, f"i AS id, CASE WHEN i < {long} THEN repeat('x', 8000) ELSE 'note ' || i END AS note"
        )
        job = pool.submit(SQL, tables={"scans": {"path": "s3://lake/scans"}, "notes": {"path": f"s3://lake/{name}"}})
        until(lambda: not any(map(process_stat, pool.nodes("worker"))) or pool.wait(job, 1)["state"] in FINAL, 150)
        job, dead = pool.wait(job, 3), [node["name"] for node in pool.nodes("worker") if not process_stat(node)]
        heaps = sum("Java heap space" in (pool.dir / "logs" / f"{worker}.log").read_text() for worker in dead)
        need(
            job["state"] == "succeeded" and not dead,
            f"{name}: the job is {brief(job)}; {heaps} of 2 workers ran out of heap and died",
        )
        right = sum(
            (8000 if v % 480000 < long else len(f"note {v % 480000}")) + len(str(v))
            for v in range(1_000_000)
            if v % 480000 < 60_000
        )
        need(pool.answer(job) == f"n\n{right}\n".encode(), f"{name}: the job gave {pool.answer(job)}, not {right}")
verdict(True, "both jobs gave the right answer, and no worker died")
