"""Jobs that write to a bucket and to local folders wait while a pool with no warehouse is stopped and copied whole.

They should succeed after the restart. Once their outputs are taken and the copy is put back, they should publish none.
"""

import shutil
import signal
from pathlib import Path

from rig import send
from trial import need, trial

with trial(300) as pool:

    def post(**body: str) -> dict:
        return pool.call("POST", "/v1/jobs", body | {"dialect": "spark"})[1]

    def export(folder: str) -> dict:
        return post(sql=f"INSERT OVERWRITE DIRECTORY '{folder}' USING csv SELECT 1", key=folder)

    def ends(jobs: list[dict]) -> set[str]:
        return {pool.end_of(job) for job in jobs}

    def take_outputs() -> int:
        keys = [each["Key"] for each in pool.s3.list_objects_v2(Bucket="lake", Prefix="out/").get("Contents", [])]
        files = [file for folder in folders[1:] for file in Path(folder).rglob("*.csv")]
        for key in keys:
            pool.s3.delete_object(Bucket="lake", Key=key)
        for folder in folders[1:]:
            shutil.rmtree(folder, ignore_errors=True)
        return len(keys) + len(files)

    folders = ["s3://lake/out", f"{pool.home}/out", f"{pool.dir}/out"]
    up = ["up", "--dir", pool.dir, "--workers", 1, "--memory", "512m", "--coordinators", 1]
    pool.must(*up)
    send(pool.nodes("worker")[0], signal.SIGKILL)
    jobs = [post(sql="SELECT sum(id) AS n FROM range(10)", output=f"{folder}/a.csv") for folder in folders]
    jobs += [export(f"{folder}/waiting") for folder in folders]
    pool.down()
    backup = shutil.copytree(pool.dir, pool.home / "backup")
    pool.must(*up)
    seen = ends(jobs + [export(f"{folder}/forgotten") for folder in folders])
    need(seen == {"succeeded"} and take_outputs() == 9, f"after the restart: {seen}")

    pool.down()
    shutil.rmtree(pool.dir)
    shutil.copytree(backup, pool.dir)
    pool.must(*up)
    seen, resent = ends(jobs), ends([export(f"{folder}/forgotten") for folder in folders])
    need((again := take_outputs()) == 0, f"{again} outputs were published twice")
    need((seen, resent) == ({"OUTCOME_UNKNOWN"}, {"KEY_IN_DOUBT"}), f"after the restore: {seen}, {resent}")
print("no job failed at the restart, or published after the restore")
