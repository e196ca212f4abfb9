"""The cluster and the store that the environment names."""

import functools
import os
import subprocess
from typing import Any

from daybreak.connection import LeaderConnection, read_cluster_file

BUCKET = "night"
DAYBREAK = os.environ.get("DAYBREAK", "daybreak")


@functools.cache
def leader() -> LeaderConnection:
    return LeaderConnection(*read_cluster_file(), patience_s=60)


def ask(path: str) -> Any:
    return leader().send("GET", path)


def call_store(method: str, key: str) -> bytes:
    """The secret goes to curl on its standard input, so that it is in no command line."""
    signing = ["--aws-sigv4", f"aws:amz:{os.environ['AWS_REGION']}:s3", "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
    url = f"{os.environ['AWS_ENDPOINT_URL']}/{BUCKET}/{key}"
    user = f"user = {os.environ['AWS_ACCESS_KEY_ID']}:{os.environ['AWS_SECRET_ACCESS_KEY']}"
    command = ["curl", "-sSf", "--noproxy", "*", *signing, "-K", "-", "-X", method, url]
    return subprocess.run(command, input=user.encode(), stdout=subprocess.PIPE, check=True).stdout
