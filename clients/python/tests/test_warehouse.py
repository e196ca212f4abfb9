"""Spark and Daybreak take turns at one warehouse. Only scripts/check-spark runs this."""

import os
import subprocess
from contextlib import closing
from pathlib import Path

import pytest
from engines import Spark

DAYBREAK = Path(__file__).parents[3] / "daybreak"


@pytest.mark.skipif("SPARK_JARS" not in os.environ, reason="needs Spark")
def test_spark_shares_a_warehouse(tmp_path: Path) -> None:
    lake = tmp_path / "lake"

    def run(script: str) -> None:
        command = [str(DAYBREAK), "reference", "-", "--dialect", "spark", "--warehouse", str(lake)]
        subprocess.run(command, input=script, text=True, check=True)

    with closing(Spark(lake, "http://127.0.0.1:1")) as spark:
        spark.sql(
            "CREATE TABLE path.s.t (n INT, p STRING) USING iceberg PARTITIONED BY (p)"
            " TBLPROPERTIES ('write.delete.mode' = 'merge-on-read')"
        )
        spark.sql("INSERT INTO path.s.t VALUES (1, 'a'), (2, 'a'), (3, 'b')")
        spark.sql("ALTER TABLE path.s.t CREATE TAG early")
        spark.sql("DELETE FROM path.s.t WHERE n = 2")
        run("""
            ALTER TABLE s.t ADD COLUMN m INT; INSERT INTO s.t VALUES (4, 'b', 5);
            CALL system.rewrite_data_files('s.t');
            CALL system.expire_snapshots('s.t', TIMESTAMP '2999-01-01 00:00:00');
            CREATE TABLE s.empty (n INT) PARTITIONED BY (bucket(2, n))""")
        assert spark.sql("SELECT concat_ws('-', n, p, m) FROM path.s.t") == ["1-a", "3-b", "4-b-5"]
        assert spark.sql("SELECT n FROM path.s.t VERSION AS OF 'early'") == ["1", "2", "3"]
        assert spark.sql("SELECT count(*) FROM path.s.t.snapshots") == ["2"]
        spark.sql("INSERT INTO path.s.empty VALUES (6)")

        run("DROP TABLE s.t; CREATE TABLE s.t AS SELECT n + 1 AS n FROM s.empty; DROP TABLE s.empty")
        assert len(spark.sql("SHOW TABLES IN path.s")) == 1
        spark.sql("INSERT INTO path.s.t VALUES (8)")
        spark.sql("CREATE TABLE path.s.empty USING iceberg AS SELECT 9 AS n")
        run("INSERT INTO s.empty SELECT * FROM s.t")
        assert spark.sql("SELECT n FROM path.s.empty") == ["7", "8", "9"]
