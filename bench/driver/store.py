"""A machine's S3 server, the part of each workload that it holds, and the checks of the outputs that it holds."""

import json
import os
import re
import shutil
import subprocess
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from . import certificates, tables
from .node import Node, output_of
from .pool import TOOL, Failure, Json, Layout, Machine, Pool, Port
from .s3 import ACCESS_KEY, BUCKET, RECORDS, REGION, Bucket
from .writes import SCRIPTS, WAREHOUSE

TRANSFERS_AT_ONCE = 4
OUTPUTS = "out/"
# Ends the name of a workload's second form, which a recipe's `group` makes for the pools that are split off.
FOR_GROUP = ".group"


def environment(pool: Pool) -> dict[str, str]:
    """How an engine finds the store. On loopback there is only one server, and no router."""
    endpoint = f"127.0.0.1:{pool.port(Port.SLOW_STORE if pool.store_latency_ms else Port.ROUTER)}"
    if pool.layout == Layout.LOOPBACK and not pool.store_latency_ms:
        endpoint = f"{pool.stores[0]}:{pool.port(Port.STORE)}"
    return dict(os.environ) | {
        "AWS_ENDPOINT_URL": f"{'https' if pool.store_certificate else 'http'}://{endpoint}",
        "AWS_REGION": REGION,
        "AWS_ACCESS_KEY_ID": ACCESS_KEY,
        "AWS_SECRET_ACCESS_KEY": pool.secret,
        "AWS_EC2_METADATA_DISABLED": "true",
    }


@contextmanager
def serving(machine: Machine) -> Iterator[Node]:
    """Runs MinIO. Its objects stay in the machine's folder from step to step."""
    pool, objects = machine.pool, machine.folder / "objects"
    for bucket in (BUCKET, RECORDS):
        (objects / bucket).mkdir(parents=True, exist_ok=True)
    env = {"PATH": os.environ["PATH"], "HOME": str(machine.folder), "MINIO_UPDATE": "off", "MINIO_BROWSER": "off"}
    env |= {"MINIO_ROOT_USER": ACCESS_KEY, "MINIO_ROOT_PASSWORD": pool.secret}
    if pool.layout != Layout.LOOPBACK and machine.host in pool.stores:
        # Sending to hundreds of workers at once overflows the network's queue, so turn the rest away.
        # A small buffer keeps a request counted until its bytes have nearly all left.
        env |= {"MINIO_API_REQUESTS_MAX": "96", "MINIO_SEND_BUF_SIZE": "262144"}
    command = ["minio", "server", "--quiet", "--address", f"{machine.host}:{pool.store_port(machine.host)}", objects]
    if certificates.is_served_by_stores(pool):
        command += ["--certs-dir", pool.store_certificate]
    server = Node(command, env, objects, machine.logs / f"minio-{machine.host}.log")
    server.start()
    try:
        while not answers(Bucket(pool, machine.host)):
            server.check()
            time.sleep(0.05)
        yield server
    finally:
        server.kill()


def answers(bucket: Bucket) -> bool:
    try:
        bucket.page("workloads/")
    except OSError:
        return False
    return True


class Store:
    def __init__(self, machine: Machine) -> None:
        self.machine, self.bucket = machine, Bucket(machine.pool, machine.host)
        self.part, self.parts = machine.pool.stores.index(machine.host), len(machine.pool.stores)

    def load(self, recipe: str) -> None:
        """Makes this store's part of NAME=KIND[,OPTION[=VALUE]]..., unless it is here. The options are `prepare`'s."""
        parsed = re.fullmatch(r"([\w.-]+)=(\w+)((?:,[\w.=-]+)*)", recipe)
        if not parsed:
            raise Failure(f"{recipe} is not a workload's recipe, such as night=night,scale=1,seed=7.")
        name, kind, options = parsed[1], parsed[2], parsed[3].split(",")[1:]
        groups = [int(option.removeprefix("group=")) for option in options if re.fullmatch(r"group=[1-9]\d*", option)]
        options = [option for option in options if option not in (f"group={size}" for size in groups)]
        self.make(name, recipe, kind, options, self.parts)
        for size in groups:
            self.make(name + FOR_GROUP, recipe, kind, options, size)

    def make(self, name: str, recipe: str, kind: str, options: list[str], parts: int) -> None:
        """Each run of so many neighbouring stores has the whole of it."""
        known = self.bucket.get(f"workloads/{name}")
        if known and json.loads(known)["recipe"] == [recipe, self.parts]:
            return
        began, folder = time.monotonic(), self.machine.folder / "workloads" / name
        self.bucket.delete(f"workloads/{name}")
        self.delete(f"in/{name}/")
        shutil.rmtree(folder, ignore_errors=True)
        place = [f"--workload={kind}", f"--part={self.part % parts}", f"--parts={parts}"]
        output_of([TOOL, "bench", "prepare", folder, *place, *(f"--{option}" for option in options)])
        files = sorted(folder.glob("data/*/*.parquet"))
        size = sum(file.stat().st_size for file in files)

        def upload(number: int, file: Path) -> None:
            # The router finds the store by this number. Files that are neighbours in a listing are on different ones.
            self.bucket.put(f"in/{name}/{file.parent.name}/f{number * self.parts + self.part:06}.parquet", file)

        with ThreadPoolExecutor(TRANSFERS_AT_ONCE) as threads:
            list(threads.map(upload, range(len(files)), files))
        night = json.loads((folder / "night.json").read_text())
        workload = {
            "recipe": [recipe, self.parts],
            "kind": kind,
            "copies": int(dict(option.partition("=")[::2] for option in options).get("copies", 1)),
            "tables": night["tables"],
            "jobs": [job | texts_of(folder / job["sql"]) for job in night["jobs"]],
            "digests": digests(folder / "expected"),
        }
        self.bucket.put(f"workloads/{name}", json.dumps(workload).encode())
        # DuckDB, as a rival, reads the files themselves, and `bench check` needs the answers of a single part.
        if self.machine.pool.layout != Layout.LOOPBACK:
            shutil.rmtree(folder / "data")
        if self.parts > 1:
            shutil.rmtree(folder)
        print(f"{name}: part {self.part}, {size / 1e9:.2f} GB, {time.monotonic() - began:.0f} s", flush=True)

    def examine(self, workload: str, output_format: str) -> Json:
        """Digests the outputs that are here, or compares them where a digest cannot serve. Then deletes them."""
        folder = self.machine.folder / "outputs"
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir()
        entries = list(self.bucket.entries(OUTPUTS))
        files = {e.key: folder / name for e in entries if (name := name_of_output(e.key))}
        with ThreadPoolExecutor(TRANSFERS_AT_ONCE) as threads:
            list(threads.map(self.bucket.download, files, files.values()))
        is_rounded = json.loads(self.bucket.get(f"workloads/{workload}") or "{}")["kind"] == "tpch"
        if is_rounded or output_format == "csv":
            findings = {"problems": problems_in(folder, self.machine.folder / "workloads" / workload, is_rounded)}
        else:
            findings = {"digests": digests(folder)}
        if output_format == "iceberg":
            findings |= tables.findings(self.bucket, entries)
        if not os.environ.get("KEEP_OUTPUTS"):
            shutil.rmtree(folder)
        self.delete_outputs()
        return findings

    def delete_outputs(self) -> None:
        for folder in (OUTPUTS, WAREHOUSE):
            self.delete(folder)

    def delete(self, prefix: str) -> None:
        with ThreadPoolExecutor(TRANSFERS_AT_ONCE) as threads:
            list(threads.map(self.bucket.delete, [entry.key for entry in self.bucket.entries(prefix)]))


def texts_of(query: Path) -> dict[str, str]:
    """A job that writes a table also has scripts, and its query only gives the right answer."""
    files = {"text": query} | {name: Path(f"{query}.{name}") for name in SCRIPTS}
    return {name: file.read_text() for name, file in files.items() if file.exists()}


def name_of_output(key: str) -> str | None:
    """A key is out/RUN/JOB.EXTENSION, or out/RUN/JOB/FILE from Spark. A table's data files are named as Spark's."""
    if file := tables.DATA_FILE.fullmatch(key):
        return f"{file['job']}/{file['file']}"
    return key.split("/", 2)[2] if re.fullmatch(r"out/[^/]+(/[^_./][^/]*){1,2}", key) else None


def digests(folder: Path) -> list[str]:
    return output_of([TOOL, "bench", "digest", folder]).splitlines()


def problems_in(outputs: Path, workload: Path, is_rounded: bool) -> list[str]:
    command = [
        str(TOOL),
        "bench",
        "check",
        str(workload),
        str(outputs),
        "--match",
        "rounded" if is_rounded else "exact",
    ]
    result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)
    return result.stdout.splitlines() or ["the check failed"] if result.returncode else []


def problems(jobs: list[Json], parts: list[Json], findings: list[Json]) -> list[str]:
    """What is wrong with a run's outputs, from each store's part of the workload and its findings."""
    answers = {None: summed(parts)} | {number: summed([part]) for number, part in enumerate(parts)}
    right, wrong = {job["name"]: answers[job.get("part")][job["answer"]] for job in jobs}, []
    if "snapshots" in findings[0]:
        wrong = tables.problems({job: answer["rows"] for job, answer in right.items()}, findings)
        # A table with no rows has no files.
        right = {job: answer for job, answer in right.items() if answer["rows"]}
    if "problems" in findings[0]:
        return wrong + list(findings[0]["problems"])
    found = summed(findings)
    return wrong + [
        f"{job}: {found.get(job, 'no output')}, expected {answer}"
        for job, answer in right.items()
        if found.get(job) != answer
    ]


def summed(stores: list[Json]) -> dict[str, Json]:
    """By job: the columns of its files, their rows, and the sum of those rows' hashes."""
    columns: defaultdict[str, set[str]] = defaultdict(set)
    sums: defaultdict[str, Counter[str]] = defaultdict(Counter)
    for name, its_columns, rows, hashes in (line.split("\t") for store in stores for line in store["digests"]):
        job = name.removesuffix(".parquet")
        columns[job].add(its_columns)
        sums[job].update(rows=int(rows), hashes=int(hashes))
    return {job: {"columns": columns[job], **sums[job]} for job in sums}
