"""What an orchestrator learns from the nodes' probes."""

import json
import shutil
import ssl
import subprocess
import urllib.error
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from conftest import DAYBREAK, until
from test_ui import ENDLESS, Night, night, pool, used
from tls_pool import COORDINATORS, WORKERS, TlsPool, free_ports

__all__ = ["night", "pool"]


def probe(pool: TlsPool, url: str) -> int | None:
    """The status, or None if nothing answers."""
    trust = ssl.create_default_context(cafile=pool.file.with_name("ca.pem"))
    trust.verify_flags &= ~ssl.VERIFY_X509_STRICT
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=trust))
    try:
        with opener.open(url, timeout=30) as reply:
            return int(reply.status)
    except urllib.error.HTTPError as error:
        return error.code
    except OSError:
        return None


def wait_for(status: int, pool: TlsPool, url: str) -> None:
    until(lambda: probe(pool, url) == status)


@contextmanager
def probed_worker(pool: TlsPool, name: str, config: Path) -> Iterator[str]:
    [port] = free_ports(1)
    options = [f"--config={config}", f"--name={name}", f"--dir={pool.folder / name}", f"--probe-port={port}"]
    with subprocess.Popen([DAYBREAK, "worker", "--host=127.0.0.1", *options]) as worker:
        try:
            wait_for(200, pool, f"http://127.0.0.1:{port}/healthz")
            yield f"http://127.0.0.1:{port}"
        finally:
            worker.kill()


def test_coordinators_that_restart_in_turn_on_empty_folders_lose_no_worker_and_no_work(night: Night) -> None:
    pool = night.pool
    job = night.submit("steady", ENDLESS)
    until(lambda: used(night.job(job)) > 1)
    for name in sorted(COORDINATORS, key=pool.leader().__ne__):
        pool.kill(name)
        shutil.rmtree(pool.folder / name)
        pool.launch(name)
        wait_for(200, pool, f"{pool.url(name)}/readyz")

    until(lambda: night.job(job)["tasks_running"])
    status = pool.api("/v1/pool")
    assert status["workers"] == len(WORKERS)
    assert [event for event in status["events"] if event["kind"] == "worker_lost"] == []
    assert night.job(job)["slot_s"]["recomputed"] == 0


def test_a_worker_is_ready_only_while_a_leader_takes_it(night: Night) -> None:
    pool = night.pool
    foreign = pool.folder / "foreign.json"
    foreign.write_text(json.dumps(json.loads(pool.config.read_text()) | {"credentials": "foreign"}))
    pool.command("credentials", "--config", foreign)
    with probed_worker(pool, "refused", foreign) as refused, probed_worker(pool, "own", pool.config) as own:
        wait_for(200, pool, f"{own}/readyz")
        assert probe(pool, f"{refused}/readyz") == 503

        pool.kill(*COORDINATORS[1:])
        wait_for(503, pool, f"{own}/readyz")
        assert probe(pool, f"{own}/healthz") == 200
        assert probe(pool, f"{pool.url(COORDINATORS[0])}/readyz") == 503

        for name in COORDINATORS[1:]:
            pool.launch(name)
        wait_for(200, pool, f"{own}/readyz")
        assert probe(pool, f"{refused}/readyz") == 503
