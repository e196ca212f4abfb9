"""Four aggregates over 40 values of 10 MiB spill their groups on 512m workers. The job succeeds or fails with a
stated limit, and loses no worker.
"""

import time

import pyarrow as pa
import pyarrow.parquet as pq

from rig import verdict
from trial import MB, process_stat, trial

SQL = (
    "SELECT id % 50 AS k, md5(min(v)) AS a, md5(max(v)) AS b, count(DISTINCT v) AS c, md5(arg_max(v, id)) AS d FROM t"
    " GROUP BY k"
)

with trial(220) as pool:
    file = pool.home / "in.parquet"
    rows = pa.table({"id": range(40), "v": [f"{i * 7919 % 40:08d}-" * (10 * MB // 9) for i in range(40)]})
    pq.write_table(rows, file, row_group_size=5, write_batch_size=1, use_dictionary=False, compression="zstd")
    pool.put("in/0.parquet", file.read_bytes())
    pool.up(3)
    job = pool.run(SQL, t="in", limit_s=150)
    time.sleep(3)
    dead = sum(process_stat(w) is None for w in pool.nodes("worker"))
good = job["state"] == "succeeded" or job.get("error_code") in ("LIMIT_EXCEEDED", "OUT_OF_MEMORY")
verdict(
    good and not dead,
    f"{dead} of 3 workers died; the job {job['state']}: {job.get('error_code')} {(job.get('reason') or '')[-60:]}",
)
