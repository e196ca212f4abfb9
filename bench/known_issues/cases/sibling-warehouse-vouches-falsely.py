"""A folder holds a pool, its mark and its warehouse. Scripts that also change a bucket wait while it is copied.

They should succeed after the restart. Once the copy is put back and declared, they should leave the bucket alone.
"""

import shutil
import signal

from rig import send
from trial import need, trial

with trial(300) as pool:
    table = "iceberg:s3://lake/t"

    def post(sql: str, **more: object) -> dict:
        job = pool.call("POST", "/v1/jobs", {"sql": sql, "dialect": "spark"} | more)[1]
        need("id" in job, f"a job was refused: {job}")
        return job

    def ends(*jobs: dict) -> set[str]:
        return {pool.end_of(job) for job in jobs}

    def take(prefix: str) -> int:
        found = pool.s3.list_objects_v2(Bucket="lake", Prefix=prefix).get("Contents", [])
        for each in found:
            pool.s3.delete_object(Bucket="lake", Key=each["Key"])
        return len(found)

    def make_table(n: int) -> None:
        take("t/")
        need(ends(post(f"SELECT {n} AS n", output=table)) == {"succeeded"}, "the table was not made")

    project = pool.home / "project"
    pool.dir = project / "pool"
    pool.env["DAYBREAK_CLUSTER"] = str(pool.dir / "cluster.json")
    up = ["up", "--dir", pool.dir, "--workers", 1, "--memory", "512m", "--coordinators", 1]
    up += ["--warehouse", project / "warehouse"]
    pool.must(*up)
    make_table(1)
    send(pool.nodes("worker")[0], signal.SIGKILL)
    writes = ["INSERT OVERWRITE t SELECT 2", "INSERT OVERWRITE DIRECTORY 's3://lake/out' USING csv SELECT 1"]
    scripts = [
        post(f"CREATE TABLE own{n} AS SELECT sum(id) AS n FROM range(10); {write}", tables={"t": {"path": table}})
        for n, write in enumerate(writes)
    ]
    pool.down()
    backup = shutil.copytree(project, pool.home / "backup")
    pool.must(*up)
    need((seen := ends(*scripts)) == {"succeeded"} and take("out/") == 1, f"after the restart: {seen}")
    make_table(3)

    pool.down()
    shutil.rmtree(project)
    shutil.copytree(backup, project)
    pool.must("restore", "--dir", pool.dir)
    pool.must(*up)
    seen = ends(*scripts)
    rows = pool.must("sql", "FROM t", "--table", f"t={table}").split()
    need(rows == ["n", "3"], f"the newer table has {rows}")
    need(take("out/") == 0, "the directory was published twice")
    need(seen == {"OUTCOME_UNKNOWN"}, f"after the restore: {seen}")
print("no script failed at the restart, or acted after the restore")
