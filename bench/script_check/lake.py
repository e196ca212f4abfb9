"""A pool's tables, as another engine finds them."""

import io
import json
import re
import struct
from contextlib import suppress
from functools import lru_cache
from typing import Any

import pyarrow.parquet as pq

from avro import avro_records
from pool import Json, Pool

PATH_ID, POSITION_ID = 2147483546, 2147483545


def positions_in(vector: bytes) -> list[int]:
    """Of a deletion vector with one small container of Roaring's, which is a list of values or of runs."""
    bitmap = vector[20:]
    if bitmap[:4] == struct.pack("<I", 12346):
        containers, _, last = struct.unpack_from("<IHH", bitmap, 4)
        assert containers == 1
        return list(struct.unpack_from(f"<{last + 1}H", bitmap, 16))
    assert bitmap[:5] == struct.pack("<IB", 12347, 1)
    (runs,) = struct.unpack_from("<H", bitmap, 9)
    pairs = struct.iter_unpack("<HH", bitmap[11 : 11 + 4 * runs])
    return [start + step for start, more in pairs for step in range(more + 1)]


class Lake(Pool):
    def metadata(self, schema: str, name: str) -> Json | None:
        """In a warehouse it does as Hadoop's catalog: it takes the hint, or else the highest version, and goes on while
        there is a next.
        """
        if self.catalog:
            status, text = self.catalog.ask("GET", f"/v1/namespaces/{schema}/tables/{name}")
            return json.loads(text)["metadata"] if status == 200 else None
        folder = f"warehouse/{schema}/{name}/metadata/"
        hint = self.fetch(folder + "version-hint.text")
        version = (
            int(hint[1])
            if hint
            else max(
                (
                    int(found[1])
                    for key in self.listing(folder + "v")
                    if (found := re.search(r"/v(\d+)\.metadata", key))
                ),
                default=0,
            )
        )
        while self.fetch(f"{folder}v{version + 1}.metadata.json", "HEAD"):
            version += 1
        return json.loads(self.object(f"{folder}v{version}.metadata.json")) if version else None

    def object(self, url: str) -> bytes:
        if not (found := self.fetch(url.removeprefix("s3://lake/"))):
            raise FileNotFoundError(url)
        return found[1]

    @lru_cache(20_000)
    def live(self, url: str) -> list[Json]:
        """A list's manifests, or a manifest's live files."""
        return [each.get("data_file", each) for each in avro_records(self.object(url)) if each.get("status") != 2]

    def entries(self, url: str) -> list[str]:
        return [each.get("manifest_path") or each["file_path"] for each in self.live(url)]

    def deleted(self, file: Json) -> set[tuple[str, int]]:
        """The data files and positions in a delete file."""
        if file["file_format"] != "PUFFIN":
            return {(row[PATH_ID], row[POSITION_ID]) for row in self.rows_by_id(file["file_path"])}
        vector = self.object(file["file_path"])[file["content_offset"] :]
        return {(file["referenced_data_file"], position) for position in positions_in(vector)}

    def rows_of(self, snapshot: Json) -> list[dict[int, Any]]:
        files = [file for manifest in self.entries(snapshot["manifest-list"]) for file in self.live(manifest)]
        deleted = {row for file in files if file.get("content") for row in self.deleted(file)}
        return [
            row
            for file in files
            if not file.get("content")
            for position, row in enumerate(self.rows_by_id(file["file_path"]))
            if (file["file_path"], position) not in deleted
        ]

    @lru_cache(20_000)
    def rows_by_id(self, url: str) -> list[dict[int, Any]]:
        file = pq.ParquetFile(io.BytesIO(self.object(url))).read(use_threads=False)
        ids = {field.name: int(field.metadata[b"PARQUET:field_id"]) for field in file.schema}
        return [{ids[name]: value for name, value in row.items()} for row in file.to_pylist()]

    def look(self, schema: str, name: str) -> Json:
        """Its columns, rows and snapshot; nothing if there is no table; or what is missing."""
        try:
            if not (metadata := self.metadata(schema, name)):
                return {}
            fields = next(
                each["fields"] for each in metadata["schemas"] if each["schema-id"] == metadata["current-schema-id"]
            )
            spec = next(
                each["fields"] for each in metadata["partition-specs"] if each["spec-id"] == metadata["default-spec-id"]
            )
            snapshot = next(
                (
                    each
                    for each in metadata.get("snapshots", [])
                    if each["snapshot-id"] == metadata.get("current-snapshot-id")
                ),
                None,
            )
            rows = self.rows_of(snapshot) if snapshot else []
            return {
                "columns": [field["name"] for field in fields],
                "rows": [[row.get(field["id"]) for field in fields] for row in rows],
                "parted": any(field["transform"] == "identity" for field in spec),
                "snapshot": (
                    snapshot["snapshot-id"]
                    if snapshot and snapshot.get("schema-id") == metadata["current-schema-id"]
                    else None
                ),
            }
        except FileNotFoundError as error:
            return {"missing": str(error)}

    def missing_files(self, schema: str, name: str, present: set[str]) -> list[str]:
        """Those that any of its snapshots names."""

        def below(url: str, depth: int) -> list[str]:
            return (
                [url]
                if url.removeprefix("s3://lake/") not in present
                else [each for entry in self.entries(url) for each in below(entry, depth - 1)]
                if depth
                else []
            )

        with suppress(FileNotFoundError):
            return sorted(
                {
                    url
                    for snapshot in (self.metadata(schema, name) or {}).get("snapshots", [])
                    for url in below(snapshot["manifest-list"], 2)
                }
            )
        return []

    def strays_in_catalog(self) -> list[str]:
        def listed(path: str, field: str) -> list:
            return json.loads(self.catalog.ask("GET", path)[1]).get(field, [])

        schemas = [levels[0] for levels in listed("/v1/namespaces", "namespaces")] if self.catalog else []
        held = {
            schema: [
                each["name"]
                for kind in ("tables", "views")
                for each in listed(f"/v1/namespaces/{schema}/{kind}", "identifiers")
            ]
            for schema in schemas
        }
        return [
            f"{'occupied' if held[schema] else 'empty'} transit: {schema}"
            for schema in schemas
            if schema.startswith("daybreak_")
        ] + [
            f"unpublished table or view: {schema}.{name}"
            for schema in schemas
            for name in held[schema]
            if name.startswith("daybreak_new")
        ]
