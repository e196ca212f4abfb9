"""Three jobs at once each copy 600,000 rows of 200 bytes to a CSV file, on one worker of 320m.

An upload lends its slot, so many run at once, and those that are refused memory read their parts back from disk.
"""

import shutil

from rig import verdict
from trial import brief, need, trial

SQL = "SELECT id + {n} AS id, note FROM t"


def night(groups: list[range]) -> list[dict]:
    ended = []
    for group in groups:
        jobs = [pool.submit(SQL.format(n=n), t="t") for n in group]
        ended += [pool.wait(job, 100) for job in jobs]
        for found in pool.s3.list_objects_v2(Bucket="lake", Prefix="out/").get("Contents", []):
            pool.s3.delete_object(Bucket="lake", Key=found["Key"])
        # MinIO keeps what is deleted for some minutes, which would trip the guard of the disk.
        for deleted in pool.home.glob("store/.minio.sys/tmp/.trash/*"):
            shutil.rmtree(deleted, ignore_errors=True)
    return ended


with trial(560) as pool:
    pool.table("t", 600_000, 4, "i AS id, repeat(md5(i::VARCHAR), 6) AS note")
    pool.must("up", "--dir", pool.dir, "--workers", 1, "--slots", 1, "--memory", "320m", "--coordinators", 1)
    for name, groups in [("control", [range(n, n + 1) for n in range(3)]), *[("together", [range(3)])] * 4]:
        jobs = night(groups)
        died = "Java heap space" in (pool.dir / "logs" / "worker-1.log").read_text()
        need(
            not died and all(job["state"] == "succeeded" for job in jobs),
            f"{name}: the worker {'died' if died else 'lives'}; the jobs are {'; '.join(map(brief, jobs))}",
        )
verdict(True, "the jobs succeeded, alone and together, and the worker lives")
