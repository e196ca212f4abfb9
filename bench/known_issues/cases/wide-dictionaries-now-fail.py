"""A Parquet file as pyarrow writes it by default, with 50 columns of 32-character ids, on a 512m worker.

0.2.0 answers, and this version should too.
"""

import duckdb
import pyarrow.parquet as pq

from rig import verdict
from trial import process_stat, trial

SHOWS = "columns: failed OUT_OF_MEMORY .*cannot spill.*; 0 workers died"

N, ROWS = 50, 60_000
with trial(200) as pool:
    file = pool.home / "t.parquet"
    table = duckdb.sql(
        "SELECT " + ", ".join(f"md5('{j}-' || i) c{j}" for j in range(N)) + f" FROM range({ROWS}) r(i)"
    ).to_arrow_table()
    pq.write_table(table, file)
    pool.up(1, "512m")
    job = pool.run("SELECT " + ", ".join(f"max(c{j}) m{j}" for j in range(N)) + " FROM t", t=str(file), limit_s=120)
    dead = sum(process_stat(w) is None for w in pool.nodes("worker"))
verdict(
    job["state"] == "succeeded" and not dead,
    f"{N} columns: {job['state']} {job.get('error_code') or ''} {' '.join((job.get('reason') or '').split())[-190:]};"
    f" {dead} workers died",
)
