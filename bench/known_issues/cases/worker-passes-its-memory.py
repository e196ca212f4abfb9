"""`--memory` bounds a small, busy worker's whole process."""

from contextlib import suppress
from pathlib import Path

from rig import verdict
from trial import FINAL, brief, need, trial, until

SETTING_MB = 320
QUERIES = [
    "SELECT id // 2 AS pair, count(*) AS n, max(note) AS m FROM t GROUP BY 1",
    "SELECT id, row_number() OVER (PARTITION BY k ORDER BY note) AS r FROM t",
    "SELECT a.k, max(b.note) AS m FROM t a JOIN t b ON a.k = b.id GROUP BY 1",
]


def peak_mb(worker: dict) -> int:
    with suppress(OSError, IndexError):
        return int(Path(f"/proc/{worker['pid']}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10
    return 0


with trial(400) as pool:
    pool.table("t", 2_000_000, 8, "i AS id, (hash(i) % 500000)::BIGINT AS k, md5(i::VARCHAR) AS note")
    pool.must(*pool.up_args(2, f"{SETTING_MB}m"), "--coordinators", 1)
    workers = pool.nodes("worker")
    jobs = [pool.submit(sql, f"out/{n}.parquet", t="t") for n, sql in enumerate(QUERIES * 2)]
    need(all("id" in job for job in jobs), f"the jobs are {list(map(brief, jobs))}")
    until(
        lambda: max(map(peak_mb, workers)) > SETTING_MB or all(pool.wait(job, 0.3)["state"] in FINAL for job in jobs),
        120,
    )
    peak = max(map(peak_mb, workers))
verdict(peak <= SETTING_MB, f"a worker's peak was {peak} MiB resident, with --memory {SETTING_MB}m")
