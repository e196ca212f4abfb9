"""Parquet files as pyarrow writes them, with many columns of 32-character ids, on small workers."""

import duckdb
import pyarrow.parquet as pq

from rig import verdict
from trial import need, process_stat, trial

ROWS = 60_000
for columns, memory, pages in [(50, "512m", "1.0"), (50, "512m", "2.0"), (130, "1g", "1.0")]:
    with trial(200) as pool:
        file = pool.home / "t.parquet"
        ids = ", ".join(f"md5('{j}-' || i) c{j}" for j in range(columns))
        table = duckdb.sql(f"SELECT {ids} FROM range({ROWS}) r(i)").to_arrow_table()
        pq.write_table(table, file, data_page_version=pages)
        pool.up(1, memory)
        greatest = "SELECT " + ", ".join(f"max(c{j}) m{j}" for j in range(columns))
        job = pool.must_run(f"{greatest} FROM t", t=str(file), limit_s=120)
        expected = ",".join(max(column.to_pylist()) for column in table.columns)
        need(pool.answer(job).decode().splitlines()[1:] == [expected], f"{columns} columns: a wrong answer")
        need(all(map(process_stat, pool.nodes("worker"))), f"{columns} columns: the worker died")
verdict(True, "50 columns are read with 512m, and 130 with 1g")
