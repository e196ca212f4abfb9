"""A client's patience, against a coordinator that takes longer than it."""

import json
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread

import pytest

from daybreak import Unreachable, connection


@pytest.mark.parametrize("leading", [True, False])
def test_only_a_leader_is_waited_for(monkeypatch: pytest.MonkeyPatch, leading: bool) -> None:
    class Slow(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            time.sleep(0 if self.path == "/healthz" else 2 if leading else 60)
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps({"leading": leading}).encode())

    monkeypatch.setattr(connection, "FIRST_TIMEOUT_S", 1.0)
    with ThreadingHTTPServer(("127.0.0.1", 0), Slow) as server:
        Thread(target=server.serve_forever, daemon=True).start()
        leader = connection.LeaderConnection([f"http://127.0.0.1:{server.server_port}"], "token", None, patience_s=0)
        if leading:
            assert leader.send("GET", "/v1/jobs") == {"leading": True}
        else:
            with pytest.raises(Unreachable):
                leader.send("GET", "/v1/jobs")
        server.shutdown()


@pytest.mark.parametrize("status", [301, 302, 307, 404])
def test_a_gateways_reply_is_not_the_leaders(status: int) -> None:
    paths = []

    class Gateway(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            paths.append(self.path)
            self.send_response(200 if self.path == "/elsewhere" else status)
            self.send_header("Location", "/elsewhere")
            self.end_headers()
            self.wfile.write(b"{}")

        do_GET = do_POST

    with ThreadingHTTPServer(("127.0.0.1", 0), Gateway) as server:
        Thread(target=server.serve_forever, daemon=True).start()
        leader = connection.LeaderConnection([f"http://127.0.0.1:{server.server_port}"], "token", None, patience_s=0)
        try:
            with pytest.raises(Unreachable, match=str(status)):
                leader.send("POST", "/v1/jobs/j1/cancel")
        finally:
            server.shutdown()
    assert paths == ["/v1/jobs/j1/cancel"]
