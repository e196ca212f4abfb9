"""A job with an output uses a stored view of a table that the job declares, but does not name itself."""

from rig import cluster, verdict
from trial import Trial, brief, need

SHOWS = "the job is refused .*no table"

with cluster(0, 0, start=False) as base:
    pool = Trial(base)
    pool.must(*pool.up_args(1), "--coordinators", 1, "--warehouse", "s3://lake/wh")
    table = pool.table("in", 3)
    pool.must("sql", "--table", f"t=s3://lake/{table}", "CREATE SCHEMA ops; CREATE VIEW ops.v AS FROM t")
    named = pool.run("FROM ops.v UNION FROM t", t=table)
    need(named["state"] == "succeeded", f"a job that names the table too is {brief(named)}")
    job = pool.run("FROM ops.v", t=table)
    verdict(pool.answer(job) == pool.answer(named), f"the job is {brief(job)}")
