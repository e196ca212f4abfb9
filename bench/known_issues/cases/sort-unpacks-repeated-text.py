"""SELECT * over 480,000 rows, whose note is one of three 1 KB texts and later a short unique one, kills 512m workers
with "out of heap" and fails as INTERNAL_ERROR: the sort turns its dictionary codes into text at once, unreserved.
It should spill and succeed, with no worker lost.
"""

import time

from rig import verdict
from trial import process_stat, trial

SHOWS = "^[1-3] of 3 workers died"

NOTE = "CASE WHEN i < 400000 THEN repeat('Standard terms of carriage apply. ', 30) || (i % 3) ELSE 'claim ' || i END"

with trial(220) as pool:
    pool.table("notes", 480_000, columns=f"i AS id, {NOTE} AS note")
    pool.up(3)
    job = pool.run("SELECT * FROM t", "out/copy.parquet", t="notes", limit_s=150)
    time.sleep(3)
    dead = sum(process_stat(w) is None for w in pool.nodes("worker"))
verdict(
    job["state"] == "succeeded" and not dead,
    f"{dead} of 3 workers died; the job {job['state']}: {job.get('error_code')} {(job.get('reason') or '')[-60:]}",
)
