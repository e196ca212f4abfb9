"""A table of 3 million rows has 45% of them on one key, and 400,000 other keys. STRING_AGG of a short label (8 MB for
the hot key, half of the limit) beside avg() of a double succeeds on a 384m worker, or fails with a stated limit, and
loses no worker.
"""

import time

from rig import verdict
from trial import need, process_stat, trial, until

COLUMNS = """CASE WHEN hash(i) % 100 < 45 THEN 7 WHEN hash(i) % 100 >= 50 THEN hash(i, 1) % 400000 END::INT AS k,
    ((hash(i, 2) % 100000)::INT - 30000) / 64 AS x,
    ['', 'a', 'ab', 'Oslo', 'Zürich', 'abcdefgh', 'abcdefghabcdefgh'][1 + (hash(i, 3) % 7)::INT] AS label"""
MEAN, LABELS = "avg(x) AS mean", "md5(string_agg(label, '|')) AS labels"


def survives(aggregates: str) -> bool:
    job = pool.submit(f"SELECT k, {aggregates} FROM t GROUP BY k", t="t")

    def dead():
        return any(process_stat(worker) is None for worker in pool.nodes("worker"))

    until(lambda: dead() or pool.wait(job, 1)["state"] in ("succeeded", "failed"), 90)
    job = pool.wait(job, 3)
    time.sleep(2)
    print(
        f"{aggregates}: {job['state']} {job.get('error_code') or ''} {job.get('reason') or ''}; the worker"
        f" {'died' if dead() else 'lives'}"
    )
    return not dead() and (job["state"] == "succeeded" or job.get("error_code") in ("LIMIT_EXCEEDED", "OUT_OF_MEMORY"))


with trial(500) as pool:
    pool.table("t", 3_000_000, 1, COLUMNS)
    pool.must("up", "--dir", pool.dir, "--workers", 1, "--slots", 4, "--memory", "384m", "--state", "s3://lake/state")
    need(survives(MEAN), "the control, with no STRING_AGG, lost the worker")
    fine = all(survives(f"{MEAN}, {LABELS}") for _ in range(3))
verdict(fine, "avg() and a hot STRING_AGG together, on a 384m worker")
