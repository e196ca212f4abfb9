"""Text made by `zstd --long` takes a native window of 128 MiB for each slot. A 512m worker stays within --memory, and
runs the job or fails it with a reason.
"""

import re
import subprocess
from pathlib import Path

from rig import verdict
from trial import ENDED, brief, need, process_stat, trial

with trial(220) as pool:
    rows = b"".join(
        b"%d,hub-%d,parcel scanned at the gate and sent on to the next hub on its route\n" % (i, i % 13)
        for i in range(10_000)
    )
    packed = subprocess.run(
        ["zstd", "--long", "-c"], input=b"id,hub,note\n" + rows * 250, capture_output=True, check=True
    ).stdout
    for n in range(4):
        pool.put(f"in{n}/0.csv.zst", packed)
    pool.must("up", "--dir", pool.dir, "--workers", 1, "--slots", 4, "--memory", "512m", "--state", "s3://lake/state")
    jobs = [pool.submit("SELECT hub, max(md5(note)) AS m FROM t GROUP BY hub", t=f"in{n}") for n in range(4)]
    jobs = [pool.wait(job, 40) for job in jobs]
    worker = pool.nodes("worker")[0]
    need(process_stat(worker), "the worker died")
    peak = int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{worker['pid']}/status").read_text())[1]) // 1024
ended = all(job["state"] in ENDED and job.get("error_code") != "INTERNAL_ERROR" for job in jobs)
verdict(
    ended and peak <= 560,
    f"peak resident memory {peak} MiB with --memory 512m; jobs: {sorted({brief(job) for job in jobs})}",
)
