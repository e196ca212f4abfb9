"""A script that is cancelled while the catalog holds up its first statement."""

from collections.abc import Iterator
from contextlib import contextmanager
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Event, Thread
from typing import NamedTuple
from unittest.mock import patch
from urllib.parse import urlsplit

import pytest
from conftest import running, until

from daybreak import Job, State, Statement


class Cancelled(NamedTuple):
    reply: Job
    end: Job
    second: Statement


@pytest.fixture(scope="module")
def cancelled(tmp_path_factory: pytest.TempPathFactory, catalog: str) -> Iterator[Cancelled]:
    held, released = Event(), Event()

    class Forward(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if self.command == "POST" and b'"slow"' in body:
                held.set()
                released.wait()
            link = HTTPConnection(urlsplit(catalog).netloc)
            link.request(self.command, self.path, body, {"Content-Type": "application/json"})
            reply = link.getresponse()
            self.send_response(reply.status)
            self.send_header("Content-Type", "application/json")
            self.end_headers()
            self.wfile.write(reply.read())
            link.close()

        do_POST = do_GET

    with ThreadingHTTPServer(("127.0.0.1", 0), Forward) as proxy:
        Thread(target=proxy.serve_forever, daemon=True).start()
        with contextmanager(running)(tmp_path_factory.mktemp("slow"), f"http://127.0.0.1:{proxy.server_port}") as pool:
            job = pool.client.submit("CREATE SCHEMA slow; CREATE SCHEMA never", dialect="spark")
            until(held.is_set)

            def release_and_wait(job_id: str) -> Job:
                released.set()
                return pool.client.wait(job_id)

            client = pool.client
            # The statement ends only once the leader has answered, and the client has gone on to wait for it.
            with patch.object(client, "wait", release_and_wait):
                reply = client.cancel(job.id)
            released.set()
            yield Cancelled(reply, pool.client.wait(job.id), pool.client.statements(job.id)[1])
        proxy.shutdown()


def test_its_second_statement_never_runs(cancelled: Cancelled) -> None:
    assert (cancelled.end.state, cancelled.second.changed) == (State.CANCELLED, False)


def test_the_reply_says_whether_it_was_too_late(cancelled: Cancelled) -> None:
    assert cancelled.reply.state is State.CANCELLED


def test_the_reason_and_the_statements_agree(cancelled: Cancelled) -> None:
    assert ("2 of 2 was cancelled" in str(cancelled.end.reason)) == (cancelled.second.state is State.CANCELLED)
