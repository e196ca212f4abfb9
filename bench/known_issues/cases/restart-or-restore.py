"""Scripts that leave no trace under their names wait while a pool is stopped, and a copy of its whole folder is taken.

They should succeed after the restart, and do nothing once the copy is put back, in a warehouse and in a REST catalog.
"""

import shutil
import signal
import subprocess
from contextlib import ExitStack
from urllib.request import Request, urlopen

from rig import PRODUCT, send
from trial import Trial, need, trial

WAIT = "SELECT sum(id) FROM range(10)"
SCRIPTS = [
    f"{WAIT}; CREATE SCHEMA scratch; CREATE TABLE scratch.t AS SELECT 1 AS n; DROP SCHEMA scratch CASCADE",
    f"{WAIT}; CREATE SCHEMA IF NOT EXISTS s; DROP TABLE IF EXISTS s.t; CREATE TABLE s.t (n INT)",
    "INSERT INTO s.t VALUES (1)",
]
FORGOTTEN = {"sql": "CREATE OR REPLACE TABLE s.u (n INT); INSERT INTO s.u VALUES (3)", "key": "monday"}
TOTAL = {"sql": "SELECT s.so_far() + 10 AS n", "output": "catalog:s.total", "overwrite": True, "key": "night"}


def empty_catalog(pool: Trial, stack: ExitStack) -> str:
    command = [PRODUCT, "bench", "catalog", "s3://lake/warehouse", "--port", "0"]
    server = stack.enter_context(subprocess.Popen(command, env=pool.env, stdout=subprocess.PIPE, text=True))
    stack.callback(server.terminate)
    uri = server.stdout.readline().strip()
    urlopen(Request(f"{uri}/v1/namespaces/lake", method="DELETE")).close()
    return uri


def check(pool: Trial, *names: str) -> None:
    def post(body: dict) -> dict:
        return pool.call("POST", "/v1/jobs", body | {"dialect": "spark"})[1]

    def ends(jobs: list[dict]) -> set[str]:
        return {pool.end_of(job) for job in jobs}

    up = ["up", "--dir", pool.dir, "--workers", 1, "--memory", "512m", "--coordinators", 1, *names]
    pool.must(*up)
    send(pool.nodes("worker")[0], signal.SIGKILL)
    jobs = []
    for sql in SCRIPTS:
        jobs.append(post({"sql": sql, "after": [job["id"] for job in jobs]}))
    pool.down()
    backup = shutil.copytree(pool.dir, pool.home / "backup")
    pool.must(*up)
    need((seen := ends(jobs) | ends([post(FORGOTTEN)])) == {"succeeded"}, f"after the restart: {seen}")
    pool.must("sql", "DROP TABLE s.t; CREATE TABLE s.t AS SELECT 2 AS n")
    function = "CREATE FUNCTION s.so_far() RETURNS INT RETURN (SELECT max(n) FROM s.total)"
    seen = ends([post({"sql": f"CREATE TABLE s.total AS SELECT 1 AS n; {function}"})]) | ends([post(TOTAL)])
    need(seen == {"succeeded"}, f"the running total: {seen}")

    pool.down()
    shutil.rmtree(pool.dir)
    shutil.copytree(backup, pool.dir)
    pool.must(*up)
    need((seen := ends(jobs)) == {"OUTCOME_UNKNOWN"}, f"after the restore: {seen}")
    need((seen := ends([post(FORGOTTEN), post(TOTAL)])) == {"KEY_IN_DOUBT"}, f"the forgotten jobs: {seen}")
    rows = pool.must("sql", "FROM s.t UNION ALL FROM s.u UNION ALL FROM s.total").split()[1:]
    need(rows == ["2", "3", "11"], f"the tables have {rows}")


with trial(300) as pool:
    check(pool, "--warehouse", "s3://lake/warehouse")
with trial(300) as pool, ExitStack() as stack:
    check(pool, "--catalog", empty_catalog(pool, stack))
print("no script failed at the restart, or acted after the restore")
