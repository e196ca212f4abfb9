"""The DAGs that test_airflow.py runs."""

import os
from datetime import timedelta

from airflow.sdk import DAG

from daybreak.airflow import DaybreakOperator

FOLDER = os.environ["SALES_FOLDER"]
SALES = {"sales": f"{FOLDER}/sales.csv"}


class WithFewerTemplates(DaybreakOperator):
    template_fields = ("output_url", "parameters")


with DAG("sales"):
    clean = WithFewerTemplates(
        task_id="clean",
        sql="SELECT city, amount FROM sales WHERE day >= $since",
        tables=SALES,
        parameters={"since": "{{ macros.ds_add('2026-01-02', -1) }}"},
        output_url="lake.clean",
        mode="append",
        partition_by=["city"],
        retries=1,
        retry_delay=timedelta(0),
    )
    total = DaybreakOperator(
        task_id="total",
        sql="SELECT city, sum(amount) AS total FROM lake.clean GROUP BY city",
        output_url=f"iceberg:{FOLDER}/total",
        deferrable=True,
    )
    best = DaybreakOperator(
        task_id="best",
        sql="SELECT * FROM total ORDER BY total DESC LIMIT 1",
        tables={"total": f"iceberg:{FOLDER}/total"},
        output_url=f"{FOLDER}/best.csv",
    )
    broken = DaybreakOperator(
        task_id="broken",
        sql="SELECT CAST(city AS INTEGER) AS n FROM sales",
        tables=SALES,
        output_url=f"{FOLDER}/broken.csv",
        deferrable=True,
    )
    clean >> total >> best >> broken

with DAG("doomed"):
    for name in ("running", "deferred"):
        DaybreakOperator(
            task_id=name,
            sql="SELECT * FROM sales",
            tables=SALES,
            output_url=f"{FOLDER}/{name}.csv",
            deferrable=name == "deferred",
        )

with DAG("unwatched"):
    for name in ("marked", "left", "timed"):
        DaybreakOperator(
            task_id=name,
            sql="SELECT * FROM sales",
            tables=SALES,
            output_url=f"{FOLDER}/{name}.csv",
            deferrable=True,
            execution_timeout=timedelta(seconds=20) if name == "timed" else None,
        )
