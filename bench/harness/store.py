"""The S3 service that every engine reads and writes."""

import os
from pathlib import Path

import boto3
from botocore.config import Config

from .model import Pool, Workload
from .processes import LOOPBACK, Processes, wait_for_port

BUCKET = "night"
ACCESS_KEY, SECRET_KEY = "night", "night-test-only"


class Store:
    """A MinIO server with the inputs under in/, which stay in its folder from run to run."""

    def __init__(self, processes: Processes, pool: Pool, folder: Path) -> None:
        self.processes, self.pool = processes, pool
        self.endpoint = f"http://{LOOPBACK}:{pool.first_port}"
        env = {
            "PATH": os.environ["PATH"],
            "HOME": str(folder),
            "MINIO_UPDATE": "off",
            "MINIO_BROWSER": "off",
            "MINIO_ROOT_USER": ACCESS_KEY,
            "MINIO_ROOT_PASSWORD": SECRET_KEY,
        }
        command = ["minio", "server", "--quiet", "--address", f"{LOOPBACK}:{pool.first_port}", folder / "objects"]
        processes.start("store", "minio", pool.control_cores, command, env)
        wait_for_port(pool.first_port)
        s3 = boto3.resource(
            "s3",
            endpoint_url=self.endpoint,
            region_name="us-east-1",
            aws_access_key_id=ACCESS_KEY,
            aws_secret_access_key=SECRET_KEY,
            config=Config(proxies={}, retries={"max_attempts": 10}),
        )
        self.bucket = s3.Bucket(BUCKET)
        if not list(s3.buckets.all()):
            self.bucket.create()

    def add_latency(self, delay_ms: int, daybreak: Path) -> None:
        """From now on, engines reach the store through a relay that delays each request."""
        port = self.pool.first_port + 4
        command = [daybreak, "bench", "slow-store", "--port", port, "--store-port", self.pool.first_port]
        self.processes.start(
            "relay", "relay", self.pool.control_cores, [*command, "--delay-ms", delay_ms], dict(os.environ)
        )
        wait_for_port(port)
        self.endpoint = f"http://{LOOPBACK}:{port}"

    def upload(self, workload: Workload) -> None:
        present = {item.key for item in self.bucket.objects.filter(Prefix=workload.data_prefix + "/")}
        data = workload.folder / "data"
        for path in data.glob("*/*.parquet"):
            key = f"{workload.data_prefix}/{path.relative_to(data)}"
            if key not in present:
                self.bucket.upload_file(str(path), key)

    def download_outputs(self, target: Path) -> None:
        for item in self.bucket.objects.filter(Prefix="run/out/"):
            if not item.key.endswith("/"):
                path = target / item.key.removeprefix("run/out/")
                path.parent.mkdir(parents=True, exist_ok=True)
                self.bucket.download_file(item.key, str(path))

    def delete_outputs(self) -> None:
        self.bucket.objects.filter(Prefix="run/").delete()
