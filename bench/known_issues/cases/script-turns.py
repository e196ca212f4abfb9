"""In a pool, a script's inserts do not conflict with each other, its clock goes on, and its status says what it did."""

from proxy import Rule
from rig import verdict
from trial import trial

with trial() as pool:
    pool.must(*pool.up_args(1), "--coordinators", 1, "--warehouse", "s3://lake/wh")

    def script(sql: str) -> dict:
        return pool.wait(pool.call("POST", "/v1/jobs", {"sql": sql, "dialect": "spark", "output": "rows:"})[1], 60)

    def value(sql: str) -> object:
        rows = pool.get(f"/v1/jobs/{script(sql)['id']}/rows")
        return rows and rows["rows"][0][0]

    moved = value(
        """CREATE TABLE t PARTITIONED BY (p) AS SELECT id, 0 AS p FROM range(4);
        FROM t INSERT OVERWRITE t PARTITION (p = 0) SELECT id WHERE id < 2
        INSERT INTO t PARTITION (p = 1) SELECT id WHERE id >= 2;
        SELECT count(*) || ' ' || sum(p) FROM t"""
    )
    times = value(
        "CREATE TABLE log AS SELECT now() AS at; INSERT INTO log SELECT now(); SELECT count(DISTINCT at) FROM log"
    )
    reason = script("SELECT sum(id) FROM t; SELECT raise_error('stop') FROM t")["reason"]

    script("CREATE SCHEMA s; CREATE TABLE s.old AS SELECT 1 AS n")
    pool.proxy.rules = [Rule(("put",), "wh/s/old/", once=True, before=lambda: script("CREATE TABLE s.fresh (n INT)"))]
    cascade = pool.get(f"/v1/jobs/{script('DROP SCHEMA s CASCADE')['id']}/detail")["statements"][0]
seen = (moved, times, "Nothing before it has changed" in reason, cascade["changed"])
verdict(seen == ("4 2", "2", True, True), f"the moved rows, the times, the reason and the cascade give {seen}")
