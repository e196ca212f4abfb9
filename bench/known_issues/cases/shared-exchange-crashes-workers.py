"""Three jobs group a table by one key, and none reads its column `note`. Their shared exchange carries it as a spare,
and copies out its repeated text all at once, asking no memory for it, so the workers die of a full heap. Each job
succeeds alone, and all three should together.
"""

import signal

from rig import send, verdict
from trial import FINAL, Aside, brief, process_stat, trial, until

SHOWS = "[12] of 2 workers ran out of heap"
RACE = True

SQL = "SELECT count(*) AS n, max(a * b) AS m FROM (SELECT id, sum(a + {}) AS a, sum(b) AS b FROM t GROUP BY id)"
with trial(170) as pool:
    pool.table(
        "t",
        2_400_000,
        8,
        "i AS id, i % 7 AS a, i % 11 AS b, CASE WHEN i < 1500000 THEN repeat('x', 1000) ELSE 'note ' || i END AS note",
    )
    pool.up(2, "512m")
    pool.must_run(SQL.format(0), t="t")
    for node in pool.nodes("worker"):
        send(node, signal.SIGSTOP)  # only so that the jobs begin together
    jobs = [each.result() for each in [Aside(pool.submit, SQL.format(n), t="t", team=f"team{n}") for n in range(3)]]
    for node in pool.nodes("worker"):
        send(node, signal.SIGCONT)
    until(
        lambda: (
            not any(map(process_stat, pool.nodes("worker")))
            or all(pool.wait(job, 0.3)["state"] in FINAL for job in jobs)
        ),
        80,
    )
    jobs, dead = (
        [pool.wait(job, 2) for job in jobs],
        [node["name"] for node in pool.nodes("worker") if not process_stat(node)],
    )
    heaps = sum("Java heap space" in (pool.dir / "logs" / f"{name}.log").read_text() for name in dead)
    shared = sum(
        any(stage["shared"] for stage in pool.get(f"/v1/jobs/{job['id']}/detail")["profile"]["stages"]) for job in jobs
    )
verdict(
    all(job["state"] == "succeeded" for job in jobs) and not dead,
    f"{shared} jobs shared an exchange; they are {', '.join(sorted({brief(job) for job in jobs}))}; {heaps} of 2"
    " workers ran out of heap and died",
)
