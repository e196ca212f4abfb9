"""Other engines, each with a catalog of folders and the cluster's REST catalog."""

import os
import subprocess
from datetime import date
from pathlib import Path
from typing import Literal

import pyarrow
from pyiceberg.catalog import Catalog, load_catalog
from pyiceberg.table import StaticTable

Kind = Literal["path", "rest"]

SQL_LINES = Path(__file__).parents[3] / "bench/spark/SqlLines.java"
SALES = [(date(2026, 1, 1 + i % 2), i, 10 * i) for i in range(6)]


class PyIceberg:
    """It has no catalog of bare folders, so it reads those by path, and writes them through SQLite."""

    shares_folders = False

    def __init__(self, folder: Path, rest: str) -> None:
        self.folder = folder
        self.catalogs: dict[Kind, Catalog] = {
            "path": load_catalog("path", type="sql", uri=f"sqlite:///{folder}.db", warehouse=folder.as_uri()),
            "rest": load_catalog("rest", type="rest", uri=rest),
        }
        self.catalogs["path"].create_namespace("lake")

    def scan(self, kind: Kind, name: str, where: str = "true") -> pyarrow.Table:
        if kind == "path":
            return StaticTable.from_metadata(str(self.folder / "lake" / name)).scan(where).to_arrow()
        return self.catalogs[kind].load_table(f"lake.{name}").scan(where).to_arrow()

    def rows(self, kind: Kind, name: str, where: str = "true") -> list[str]:
        return sorted(",".join(map(_text, row.values())) for row in self.scan(kind, name, where).to_pylist())

    def copy(self, kind: Kind, name: str) -> str:
        """Read a table, and write its rows to a new one. Return that table's name in Daybreak."""
        rows = self.scan(kind, name)
        self.catalogs["rest"].create_table(f"lake.{name}_{kind}", rows.schema).append(rows)
        return f"catalog:lake.{name}_{kind}"

    def write_and_change(self, kind: Kind, name: str) -> str:
        """Write SALES, delete 1, update 2, rename amount, and add 6. Return the table's name in Daybreak."""
        rows = pyarrow.Table.from_pylist([dict(zip(("day", "id", "amount"), row, strict=True)) for row in SALES])
        table = self.catalogs[kind].create_table(f"lake.{name}", rows.schema)
        table.update_spec().add_identity("day").commit()
        table.append(rows)
        table.delete("id = 1")
        table.overwrite(pyarrow.table({"day": [date(2026, 1, 1)], "id": [2], "amount": [-1]}), "id = 2")
        table.update_schema().rename_column("amount", "total").commit()
        table.append(pyarrow.table({"day": [date(2026, 1, 3)], "id": [6], "total": [60]}))
        return (
            "iceberg:" + table.metadata_location.removeprefix("file://") if kind == "path" else f"catalog:lake.{name}"
        )

    def close(self) -> None:
        pass


class Spark:
    shares_folders = True

    def __init__(self, folder: Path, rest: str) -> None:
        self.folder = folder
        settings = {
            "master": "local[2]",
            "driver.host": "127.0.0.1",
            "ui.enabled": "false",
            "sql.shuffle.partitions": "2",
            "sql.extensions": "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions",
            "sql.catalog.path.type": "hadoop",
            "sql.catalog.path.warehouse": str(folder),
            "sql.catalog.rest.type": "rest",
            "sql.catalog.rest.uri": rest,
        }
        for kind in ("path", "rest"):
            settings[f"sql.catalog.{kind}"] = "org.apache.iceberg.spark.SparkCatalog"
            settings[f"sql.catalog.{kind}.cache-enabled"] = "false"
        self.process = subprocess.Popen(
            [
                f"{os.environ['SPARK_JAVA_HOME']}/bin/java",
                *("-Xmx1g", "-Dfile.encoding=UTF-8", "-Dstdout.encoding=UTF-8"),
                *(
                    f"--add-opens=java.base/{package}=ALL-UNNAMED"
                    for package in ("java.nio", "sun.nio.ch", "sun.util.calendar")
                ),
                *(f"-Dspark.{name}={value}" for name, value in settings.items()),
                *("-cp", os.environ["SPARK_JARS"] + "/*", SQL_LINES),
            ],
            cwd=folder.parent,
            env=os.environ | {"SPARK_LOCAL_IP": "127.0.0.1"},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            encoding="utf-8",
        )

    def sql(self, statement: str) -> list[str]:
        assert self.process.stdin and self.process.stdout
        print(statement, file=self.process.stdin, flush=True)
        rows = []
        while (line := self.process.stdout.readline()) != "\n":
            assert line, f"Spark failed at {statement}"
            rows.append(line.removesuffix("\n"))
        return sorted(rows)

    def rows(self, kind: Kind, name: str, where: str = "true") -> list[str]:
        return self.sql(f"SELECT * FROM {kind}.lake.{name} WHERE {where}")

    def copy(self, kind: Kind, name: str) -> str:
        self.sql(f"CREATE TABLE rest.lake.{name}_{kind} USING iceberg AS SELECT * FROM {kind}.lake.{name}")
        return f"catalog:lake.{name}_{kind}"

    def write_and_change(self, kind: Kind, name: str) -> str:
        """As pyiceberg does, but by position deletes."""
        table = f"{kind}.lake.{name}"
        modes = "'write.delete.mode' = 'merge-on-read', 'write.update.mode' = 'merge-on-read'"
        columns = "day DATE, id BIGINT, amount BIGINT"
        self.sql(f"CREATE TABLE {table} ({columns}) USING iceberg PARTITIONED BY (day) TBLPROPERTIES ({modes})")
        self.sql(f"INSERT INTO {table} VALUES " + ", ".join("(DATE '{}', {}, {})".format(*row) for row in SALES))
        self.sql(f"DELETE FROM {table} WHERE id = 1")
        self.sql(f"UPDATE {table} SET amount = -1 WHERE id = 2")
        self.sql(f"ALTER TABLE {table} RENAME COLUMN amount TO total")
        self.sql(f"INSERT INTO {table} VALUES (DATE '2026-01-03', 6, 60)")
        assert self.sql(f"SELECT count(*) FROM {table}.delete_files") == ["2"]
        return f"iceberg:{self.folder}/lake/{name}" if kind == "path" else f"catalog:lake.{name}"

    def close(self) -> None:
        self.process.kill()
        self.process.wait()


def _text(value: object) -> str:
    return "" if value is None else str(value).lower() if isinstance(value, bool) else str(value)
