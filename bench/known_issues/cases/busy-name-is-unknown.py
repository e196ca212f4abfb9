"""With no fault, none of 128 statements that replace one view at once ends as OUTCOME_UNKNOWN."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from rig import cluster, verdict
from trial import Trial, need

with cluster(0, 0, start=False) as base:
    pool = Trial(base)
    pool.env = base.env  # The proxy would hide what MinIO does with its connections.
    pool.must(*pool.up_args(1), "--coordinators", 1, "--warehouse", "s3://lake/wh")

    def replace(n: int) -> str:
        script = {"sql": f"CREATE OR REPLACE VIEW v AS SELECT {n} AS n", "dialect": "spark", "output": "rows:"}
        job = pool.wait(pool.call("POST", "/v1/jobs", script)[1], 120)
        return job["error_code"] or job["state"]

    need(replace(-1) == "succeeded", "the view was not created")
    with ThreadPoolExecutor(128) as threads:
        endings = Counter(threads.map(replace, range(128)))
verdict(set(endings) == {"succeeded"}, f"the statements end as {dict(endings)}")
