"""Daybreak and DuckDB, each of which makes a table `t` of a shape."""

import json
import os
import re
import shutil
import subprocess
import urllib.request
import uuid
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import duckdb
from inputs import FORMATS

from shapes import Shape

CORES = len(os.sched_getaffinity(0))
DAYBREAK = os.environ.get("DAYBREAK", str(Path(__file__).parents[2] / "daybreak"))


def cpu_seconds(pids: list[int]) -> float:
    stats = (Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split() for pid in pids)
    return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")


class Daybreak:
    """Workers of two slots, which write Iceberg tables to a local warehouse."""

    def __init__(self, data: Path, home: Path, places: Sequence[str] = ()) -> None:
        self.data, self.pool = data, home / "pool"
        size = ["--workers", str(max(1, CORES // 2)), "--slots", "2", "--memory", "4g"]
        self.command("up", *size, *(places or ("--coordinators", "1", "--warehouse", str(home / "warehouse"))))
        cluster = json.loads((self.pool / "cluster.json").read_text())
        self.token = cluster["token"]
        for url in cluster["coordinators"]:
            self.url: str = url
            if self.call("/healthz")["leading"]:
                break
        self.pids = [node["pid"] for node in cluster["nodes"]]

    def command(self, verb: str, *options: str) -> None:
        subprocess.run([DAYBREAK, verb, "--dir", str(self.pool), *options], check=True, capture_output=True)

    def call(self, path: str, body: object = None) -> Any:
        content = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(self.url + path, content, {"Authorization": f"Bearer {self.token}"})
        with urllib.request.urlopen(request) as reply:
            return json.load(reply)

    def run(self, sql: str, **more: str) -> str:
        tables = {name: {"path": str(self.data / name)} for name in FORMATS if re.search(rf"\b{name}\b", sql)}
        job = self.call(
            "/v1/jobs", {"sql": sql, "tables": tables, "dialect": "spark", "key": str(uuid.uuid4()), **more}
        )
        while job["state"] not in ("succeeded", "failed", "cancelled"):
            job = self.call(f"/v1/jobs/{job['id']}?wait_ms=30000")
        if job["state"] != "succeeded":
            raise RuntimeError(job["reason"])
        return str(job["id"])

    def clear(self) -> None:
        self.run("DROP TABLE IF EXISTS t PURGE")

    def make(self, shape: Shape) -> None:
        layout = f"PARTITIONED BY ({shape.partition})" if shape.partition else ""
        self.run(f"CREATE TABLE t {layout} AS {shape.query}")

    def answer(self, query: str) -> list[object]:
        return list(self.call(f"/v1/jobs/{self.run(query, output='rows:')}/rows")["rows"][0])

    def close(self) -> None:
        self.command("down")


class DuckDB:
    """It writes plain Parquet files with zstd, in any order, and commits nothing."""

    def __init__(self, data: Path, home: Path) -> None:
        self.output, self.pids = home / "tables", [os.getpid()]
        self.db = duckdb.connect(
            config={"threads": CORES, "memory_limit": "8GB", "temp_directory": str(home / "spill")}
        )
        self.db.execute("SET TimeZone = 'UTC'; SET preserve_insertion_order = false")
        self.db.execute("CREATE MACRO array_size(a) AS len(a)")
        for name, kind in FORMATS.items():
            self.db.execute(f"CREATE VIEW {name} AS FROM read_{kind}('{data / name}/*')")

    def clear(self) -> None:
        shutil.rmtree(self.output, ignore_errors=True)
        self.output.mkdir()

    def make(self, shape: Shape) -> None:
        layout = f"PARTITION_BY ({shape.partition})" if shape.partition else "PER_THREAD_OUTPUT"
        folder = self.output / uuid.uuid4().hex  # DuckDB caches files by their names.
        query = shape.duckdb_query or shape.query
        self.db.execute(f"COPY ({query}) TO '{folder}' (FORMAT parquet, COMPRESSION zstd, {layout})")
        self.db.execute(f"CREATE OR REPLACE VIEW t AS FROM '{folder}/**/*.parquet'")

    def answer(self, query: str) -> list[object]:
        return list(self.db.execute(query).fetchall()[0])

    def close(self) -> None:
        self.db.close()
