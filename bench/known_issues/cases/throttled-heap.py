"""The store throttles one job's parts, and its waiting uploads keep their memory. Another job then groups two million
rows on the same 256m worker, which lives.
"""

import time

from proxy import Rule
from rig import verdict
from trial import FINAL, brief, need, process_stat, trial, until

COLUMNS = """i AS id, hash(i, 1) % 500000 AS ship, (hash(i, 3) % 3000)::INT AS hub,
    (hash(i, 4) % 100000)::BIGINT AS cents, ((hash(i, 5) % 1000000) / 100)::DECIMAL(12, 2) AS amount,
    DATE '2026-01-01' + (hash(i, 7) % 12)::INT AS day"""
COPY = "SELECT id, ship::BIGINT AS ship, hub, amount, day FROM t WHERE id % 3 = 0 ORDER BY hub DESC, id"
GROUPS = """SELECT n, count(*) AS groups, sum(c)::BIGINT AS c, min(m) AS m FROM (
    SELECT id // 2 AS pair, count(*) AS n, sum(cents) AS c, max(md5(id::VARCHAR)) AS m FROM t GROUP BY 1) GROUP BY n"""

with trial(400) as pool:
    pool.table("t", 2_200_000, 8, COLUMNS)
    pool.must(*pool.up_args(1, "256m"), "--coordinators", 1)
    worker = pool.nodes("worker")[0]
    pool.proxy.rules.append(Rule(("part",), "out/held", throttle=True))
    pool.submit(COPY, "out/held.csv", t="t")
    need(until(lambda: any(call.status == 503 for call in pool.proxy.calls), 120), "no part was throttled")
    time.sleep(12)
    job = pool.submit(GROUPS, t="t")
    until(lambda: not process_stat(worker) or pool.wait(job, 1)["state"] in FINAL, 150)
    job = pool.wait(job, 3)
    died = not process_stat(worker)
verdict(not died, f"the worker {'died' if died else 'lives'} beside a throttled upload; the second job is {brief(job)}")
