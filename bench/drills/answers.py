"""Checks a night's outputs, and deletes them.

A job's bytes are the same in every round and night, so DuckDB need only see those with a new digest.
"""

import hashlib
import json
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .nights import original_name
from .pool import DAYBREAK, call_store

DOWNLOADS_AT_ONCE = 8


def check(folder: Path, prefix: str, jobs: list[str]) -> None:
    """Raises unless every output is right."""
    known_file = folder / "right-digests.json"
    known: dict[str, str] = json.loads(known_file.read_text()) if known_file.exists() else {}
    new: dict[str, str] = {}
    with tempfile.TemporaryDirectory(dir=folder) as scratch:

        def take(job: str) -> None:
            key, original = f"{prefix}/{job}.parquet", original_name(job)
            content = call_store("GET", key)
            digest = hashlib.sha256(content).hexdigest()
            if digest != (known.get(original) or new.setdefault(original, digest)):
                raise SystemExit(f"error: {key} differs from another output of the same query.")
            if original not in known:
                Path(scratch, f"{original}.parquet").write_bytes(content)
            call_store("DELETE", key)

        with ThreadPoolExecutor(DOWNLOADS_AT_ONCE) as threads:
            list(threads.map(take, jobs))
        if new:
            compare_with_answers(Path(scratch), folder / "expected", list(new))
    known_file.write_text(json.dumps(known | new))


def compare_with_answers(outputs: Path, expected: Path, jobs: list[str]) -> None:
    (outputs / "expected").symlink_to(expected.resolve())
    night = {"tables": {}, "jobs": [{"name": job, "sql": ""} for job in jobs]}
    (outputs / "night.json").write_text(json.dumps(night))
    result = subprocess.run([DAYBREAK, "bench", "check", outputs, outputs], capture_output=True, text=True, check=False)
    if result.returncode:
        raise SystemExit(f"error: wrong outputs.\n{result.stdout}{result.stderr}")
