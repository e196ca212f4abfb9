"""Times a script of 100 small statements, with three coordinators and the state and the warehouse in MinIO.

It counts all that the store is asked meanwhile. It needs Linux, Python's duckdb, and `minio` on the PATH.
"""

import argparse
import os
import re
import secrets
import socket
import subprocess
import tempfile
import time
import urllib.request
from contextlib import closing
from pathlib import Path

from engines import Daybreak

STEP = """
    CREATE TABLE step AS SELECT id, country, v + {n} AS v FROM tiny WHERE id % 11 = {n} - 1;
    INSERT INTO t VALUES (-{n}, 'NO', {n});
    INSERT INTO t SELECT id + 5000, country, v FROM step;
    UPDATE t SET v = v + 1 WHERE id = {n};
    DELETE FROM t WHERE id = 100 + {n};
    MERGE INTO t USING step s ON t.id = s.id WHEN MATCHED THEN UPDATE SET v = s.v;
    SELECT country, count(*) FROM t GROUP BY country;
    SELECT count(*) FROM t JOIN step s ON t.id = s.id;
    DROP TABLE step;"""
SCRIPT = "CREATE TABLE t AS SELECT * FROM tiny;" + "".join(STEP.format(n=n) for n in range(1, 12))


def requests(endpoint: str) -> int:
    with urllib.request.urlopen(endpoint + "/minio/metrics/v3/api/requests") as reply:
        counts = re.findall(r"^minio_api_requests_total\{.*\} (\S+)$", reply.read().decode(), re.MULTILINE)
    return round(sum(map(float, counts)))


def measure(pool: Daybreak, endpoint: str) -> str:
    pool.clear()
    asked, start = requests(endpoint), time.monotonic()
    pool.run(SCRIPT)
    seconds, asked = time.monotonic() - start, requests(endpoint) - asked
    return f"{seconds:.1f} s, {asked / 100:.1f} requests each, {pool.answer('SELECT count(*), sum(v) FROM t')}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    with socket.create_server(("127.0.0.1", 0)) as free:
        address = f"127.0.0.1:{free.getsockname()[1]}"
    endpoint, secret = "http://" + address, secrets.token_hex()
    os.environ.update(AWS_ENDPOINT_URL=endpoint, AWS_REGION="us-east-1", AWS_EC2_METADATA_DISABLED="true")
    os.environ.update(AWS_ACCESS_KEY_ID="bench", AWS_SECRET_ACCESS_KEY=secret)
    os.environ.update(MINIO_ROOT_USER="bench", MINIO_ROOT_PASSWORD=secret)
    os.environ.update(MINIO_UPDATE="off", MINIO_BROWSER="off", MINIO_PROMETHEUS_AUTH_TYPE="public")
    with tempfile.TemporaryDirectory() as folder:
        home = Path(folder)
        (home / "store/lake").mkdir(parents=True)
        server = ["minio", "server", "--quiet", "--address", address, str(home / "store")]
        places = ["--coordinators", "3", "--state", "s3://lake/state", "--warehouse", "s3://lake/tables"]
        with subprocess.Popen(server, stdout=subprocess.DEVNULL) as store:
            try:
                with closing(Daybreak(home, home, places)) as pool:
                    pool.run("CREATE TABLE tiny AS SELECT id, 'c' || id % 10 country, id * 7 % 100 v FROM range(1000)")
                    for _ in range(options.rounds):
                        print(measure(pool, endpoint), flush=True)
            finally:
                store.terminate()


if __name__ == "__main__":
    main()
