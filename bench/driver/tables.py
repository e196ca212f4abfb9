"""Outputs that are Iceberg tables. Their rows are checked as any others are, and their commits here."""

import json
import re
from collections import defaultdict
from typing import Any

from .pool import Json
from .s3 import Bucket, Entry

DATA_FILE = re.compile(r"(?:out|lake)/[^/]+/(?P<job>[^/]+)/data/[^/]+/(?P<file>[^/]+)")
METADATA = re.compile(r"(?:out|lake)/[^/]+/(?P<job>[^/]+)/metadata/")
VERSION = re.compile(r"out/[^/]+/(?P<job>[^/]+)/metadata/v\d+\.metadata\.json")
TOTALS = ("total-data-files", "total-files-size", "total-records")


def findings(bucket: Bucket, entries: list[Entry]) -> Json:
    """By job, of what one store holds: the sizes of its data files, and the totals of each version's snapshots."""
    sizes, snapshots = defaultdict(list), defaultdict(list)
    for entry in entries:
        if file := DATA_FILE.fullmatch(entry.key):
            sizes[file["job"]].append(entry.size)
        elif version := VERSION.fullmatch(entry.key):
            for snapshot in json.loads(bucket.get(entry.key) or "{}")["snapshots"]:
                snapshots[version["job"]].append([int(snapshot["summary"][total]) for total in TOTALS])
    return {"file_sizes": sizes, "snapshots": snapshots}


def gathered(stores: list[Json], what: str, job: str) -> list[Any]:
    return [each for store in stores for each in store[what].get(job, [])]


def problems(rows: dict[str, int], stores: list[Json]) -> list[str]:
    """Each job must have made one snapshot, of just the files that lie in the stores, and of so many rows."""
    found = []
    for job, its_rows in rows.items():
        sizes, snapshots = gathered(stores, "file_sizes", job), gathered(stores, "snapshots", job)
        if snapshots != (right := [[len(sizes), sum(sizes), its_rows]]):
            found.append(f"{job}: its snapshots' files, bytes and rows are {snapshots}, expected {right}")
    return found


def figures(stores: list[Json]) -> Json:
    sizes = [size for store in stores for sizes in store["file_sizes"].values() for size in sizes]
    return {"data_files": len(sizes), "data_bytes": sum(sizes)}
