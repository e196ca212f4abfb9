"""Three jobs each copy 600,000 rows of 200 bytes to a CSV file, on one 320m worker, with no fault. An upload lends its
slot, so many run at once. Those that are refused memory spill their part, and then read it back a whole chunk at a
time, into a buffer that nothing reserves. The worker dies of a full heap. The jobs should succeed, as they do in
the control, where they run one after another.
"""

from rig import verdict
from trial import FINAL, brief, need, process_stat, trial, until

SHOWS = "^together: the worker ran out of heap"
RACE = True

SQL = "SELECT id + {n} AS id, note FROM t"


def night(groups: list[range]) -> tuple[list[dict], bool]:
    """Runs each group of jobs together. Returns the jobs, and whether the worker ran out of heap."""
    worker, ended = pool.nodes("worker")[0], []
    for group in groups:
        jobs = [pool.submit(SQL.format(n=n), t="t") for n in group]
        until(lambda: not process_stat(worker) or all(pool.wait(job, 0.2)["state"] in FINAL for job in jobs), 100)
        ended += [pool.wait(job, 1) for job in jobs]
        for key in pool.listing("out/"):
            pool.s3.delete_object(Bucket="lake", Key=key)
    return ended, "Java heap space" in (pool.dir / "logs" / f"{worker['name']}.log").read_text()


with trial(560) as pool:
    pool.table("t", 600_000, 4, "i AS id, repeat(md5(i::VARCHAR), 6) AS note")
    pool.must("up", "--dir", pool.dir, "--workers", 1, "--slots", 1, "--memory", "320m", "--coordinators", 1)
    for name, groups in [("control", [range(n, n + 1) for n in range(3)]), *[("together", [range(3)])] * 4]:
        jobs, died = night(groups)
        need(
            not died and all(job["state"] == "succeeded" for job in jobs),
            f"{name}: the worker {'ran out of heap and died' if died else 'lives'}; the jobs are"
            f" {'; '.join(map(brief, jobs))}",
        )
verdict(True, "the jobs succeeded, alone and together, and the worker lives")
