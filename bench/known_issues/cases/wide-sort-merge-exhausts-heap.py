"""SELECT * over 2,500 rows of 4,000 short text columns (the limit is 4,096) succeeds on a 512m worker, or fails with
a stated limit, and loses no worker.
"""

import time

import pyarrow as pa
import pyarrow.parquet as pq

from rig import verdict
from trial import ENDED, brief, process_stat, trial

with trial(230) as pool:
    file, words = pool.home / "in.parquet", pa.array([f"a{i}" for i in range(6500)])
    pq.write_table(
        pa.table({"id": range(2500)} | {f"c{n}": words[n : n + 2500] for n in range(4000)}), file, compression="zstd"
    )
    pool.put("in/0.parquet", file.read_bytes())
    pool.up(1)
    job, worker = pool.submit("SELECT * FROM t", "out/copy.parquet", t="in", patience=60), pool.nodes("worker")[0]
    end = time.monotonic() + 160
    while job["state"] not in ENDED and process_stat(worker) and time.monotonic() < end:
        job = pool.wait(job, 1)
    alive = bool(process_stat(worker))
    heap = any("OutOfMemoryError" in log.read_text() for log in (pool.dir / "logs").glob(worker["name"] + "*"))
good = job["state"] == "succeeded" or job.get("error_code") in ("LIMIT_EXCEEDED", "OUT_OF_MEMORY")
verdict(
    alive and not heap and good,
    f"the worker {'ran out of heap' if heap else 'lives' if alive else 'died'}; the job is {brief(job)}",
)
