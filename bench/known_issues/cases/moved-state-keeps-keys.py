"""A state in a bucket is restored under another path. Forgotten jobs that are sent again should not act again."""

import shutil

from trial import need, trial

with trial(300) as pool:

    def up(state: str) -> None:
        options = ["--workers", 1, "--memory", "512m", "--coordinators", 1]
        pool.must("up", "--dir", pool.dir, *options, "--state", f"s3://lake/{state}/state")

    def send_jobs() -> list[str]:
        bodies = [
            {"sql": "SELECT 1 AS n", "output": "iceberg:s3://lake/t", "write": {"mode": "append"}, "key": "a"},
            {"sql": "INSERT OVERWRITE DIRECTORY 's3://lake/out' USING csv SELECT 1", "dialect": "spark", "key": "b"},
        ]
        jobs = [pool.call("POST", "/v1/jobs", body)[1] for body in bodies]
        return [pool.end_of(job) for job in jobs]

    def keys(prefix: str) -> list[str]:
        return [each["Key"] for each in pool.s3.list_objects_v2(Bucket="lake", Prefix=prefix).get("Contents", [])]

    up("first")
    pool.down()
    backup = shutil.copytree(pool.dir, pool.home / "backup")
    for key in keys("first/state/"):
        pool.put(key.replace("first", "second", 1), pool.read(key))
    up("first")
    need((seen := send_jobs()) == ["succeeded"] * 2, f"before the restore: {seen}")
    pool.down()
    for key in keys("out/"):
        pool.s3.delete_object(Bucket="lake", Key=key)
    shutil.rmtree(pool.dir)
    shutil.copytree(backup, pool.dir)
    config = pool.dir / "pool.json"
    config.write_text(config.read_text().replace("first/state", "second/state"))
    up("second")
    need((seen := send_jobs()) == ["KEY_IN_DOUBT"] * 2, f"after the restore: {seen}")
    need(not keys("out/"), "the directory was published twice")
    rows = pool.must("sql", "FROM t", "--table", "t=iceberg:s3://lake/t").split()
    need(rows == ["n", "1"], f"the table has {rows}")
print("no job acted twice")
