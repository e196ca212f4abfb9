"""A folder, as a reader with none of the pool's code finds it."""

import re
from contextlib import suppress
from pathlib import Path
from typing import Any
from urllib.error import HTTPError
from urllib.parse import quote
from urllib.request import urlopen
from xml.etree import ElementTree

import pyarrow as pa
from pyarrow import csv, json, parquet

READERS = {"parquet": lambda file: parquet.ParquetFile(file).read(), "csv": csv.read_csv, "json": json.read_json}


class Bucket:
    def __init__(self, endpoint: str, name: str) -> None:
        self.bucket, self.prefix = f"{endpoint}/lake", f"out/folders0/{name}/"
        self.url = f"s3://lake/{self.prefix}"

    def names(self) -> list[str]:
        with urlopen(f"{self.bucket}?list-type=2&prefix={self.prefix}") as answer:
            return [key.text.removeprefix(self.prefix) for key in ElementTree.parse(answer).iterfind(".//{*}Key")]

    def fetch(self, name: str) -> bytes:
        try:
            with urlopen(f"{self.bucket}/{quote(self.prefix + name)}") as answer:
                return answer.read()
        except HTTPError as error:
            raise FileNotFoundError(name) if error.code == 404 else error from None

    def mark(self) -> str | None:
        """A listing has the milliseconds, which a header lacks."""
        with urlopen(f"{self.bucket}?list-type=2&prefix={self.prefix}_SUCCESS") as answer:
            return ElementTree.parse(answer).findtext(".//{*}LastModified")


class Disk:
    def __init__(self, path: str) -> None:
        self.url = path

    def names(self) -> list[str]:
        return [str((top / name).relative_to(self.url)) for top, _, names in Path(self.url).walk() for name in names]

    def fetch(self, name: str) -> bytes:
        return Path(self.url, name).read_bytes()

    def mark(self) -> str | None:
        with suppress(FileNotFoundError):
            return str(Path(self.url, "_SUCCESS").stat().st_ctime_ns)
        return None


def look(store: Bucket | Disk, form: str, needs_mark: bool) -> dict[str, Any]:
    """For each partition and tag, its rows' count and sums. They are `whole` if read under one `_SUCCESS`."""
    mark, tables = store.mark(), []
    try:
        for name in store.names():
            if not re.search(r"(^|/)[_.]", name):
                table = READERS[form](pa.BufferReader(store.fetch(name)))
                if partition := re.match(r"p=(\d+)/", name):
                    table = table.append_column("p", pa.repeat(int(partition[1]), table.num_rows))
                tables.append(table.select(["p", "tag", "id", "n"]))
    except FileNotFoundError as error:
        return {"whole": False, "missing": str(error)}
    rows = []
    if tables:
        groups = pa.concat_tables(tables).group_by(["p", "tag"])
        rows = groups.aggregate([("id", "count"), ("id", "sum"), ("n", "sum")]).to_pylist()
    whole = bool(mark) and mark == store.mark() if needs_mark else True
    return {"whole": whole, "rows": sorted(list(row.values()) for row in rows)}
