"""A file that pyarrow writes by default, with 1,024 documents of 100 KB, has a dictionary page of 100 MB. Scanning it
kills 512m workers with "out of heap", since the page is copied before the copy is reserved. The job should succeed
or fail with a stated limit, and lose no worker.
"""

import time

import pyarrow as pa
import pyarrow.parquet as pq

from rig import verdict
from trial import process_stat, trial

SHOWS = "^[1-3] of 3 workers died"

with trial(220) as pool:
    file = pool.home / "in.parquet"
    pq.write_table(pa.table({"doc": [f"{i:09d} " * 10_000 for i in range(1024)]}), file)
    pool.put("in/0.parquet", file.read_bytes())
    pool.up(3)
    job = pool.run("SELECT max(length(doc)) AS n FROM t", t="in", limit_s=120)
    time.sleep(3)
    dead = sum(process_stat(w) is None for w in pool.nodes("worker"))
good = job["state"] == "succeeded" or job.get("error_code") in ("LIMIT_EXCEEDED", "OUT_OF_MEMORY")
verdict(
    good and not dead,
    f"{dead} of 3 workers died; the job {job['state']}: {job.get('error_code')} {(job.get('reason') or '')[-60:]}",
)
