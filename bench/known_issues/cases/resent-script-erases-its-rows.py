"""A script that a restore has forgotten is sent again under its key. It should be refused, and its rows should stay."""

import shutil
import sys

from trial import need, trial

with trial(300) as pool:

    def run(*args: object) -> str:
        need((done := pool.cli(*args)).returncode == 0, done.stderr)
        return done.stdout

    up = ["up", "--dir", pool.dir, "--workers", 1, "--memory", "512m", "--warehouse", "s3://lake/warehouse"]
    load = "CREATE OR REPLACE TABLE t (n INT); INSERT INTO t VALUES (1)"
    run(*up)
    pool.down()
    backup = shutil.copytree(pool.dir, pool.home / "backup")
    run(*up)

    def send() -> str:
        return pool.end_of(pool.call("POST", "/v1/jobs", {"sql": load, "key": "monday"})[1])

    need(send() == "succeeded", "the script did not succeed")
    pool.down()
    shutil.rmtree(pool.dir)
    shutil.copytree(backup, pool.dir)
    run(*up)
    need((seen := send()) == "KEY_IN_DOUBT", f"after the restore: {seen}")
    rows = int(run("sql", "SELECT count(*) AS n FROM t").split()[1])
print(f"the table has {rows} rows")
sys.exit(rows != 1)
