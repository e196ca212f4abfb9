"""A column repeats one long text in its first rows, and then has many short values. A sort holds the first rows as a
dictionary, and then copies them all out at once, asking no memory for it, so its workers die of a full heap. The
sort should spill, and the job succeed.
"""

from rig import verdict
from trial import FINAL, brief, process_stat, trial, until

SHOWS = "[12] of 2 workers ran out of heap"

SQL = "SELECT sum(n * length(note)) AS n FROM (SELECT note, row_number() OVER (ORDER BY id) AS n FROM t)"
with trial(170) as pool:
    pool.table("t", 120_000, 4, "i AS id, CASE WHEN i < 30000 THEN repeat('x', 32000) ELSE 'note ' || i END AS note")
    pool.up(2, "1g")
    job = pool.submit(SQL, t="t")
    until(lambda: not any(map(process_stat, pool.nodes("worker"))) or pool.wait(job, 1)["state"] in FINAL, 90)
    job, dead = pool.wait(job, 3), [node["name"] for node in pool.nodes("worker") if not process_stat(node)]
    heaps = sum("Java heap space" in (pool.dir / "logs" / f"{name}.log").read_text() for name in dead)
verdict(
    job["state"] == "succeeded" and not dead, f"the job is {brief(job)}; {heaps} of 2 workers ran out of heap and died"
)
