"""A client's patience, against a coordinator that takes longer than it."""

import hashlib
import json
import re
import time
from collections.abc import Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from threading import Thread
from urllib.parse import parse_qsl, urlsplit

import pytest

from daybreak import Client, Refused, Unreachable, connection


class Proving(BaseHTTPRequestHandler):
    """Proves that it knows the token "token", and leaves other requests to a subclass."""

    def parse_request(self) -> bool:
        if not super().parse_request():
            return False
        if not self.path.startswith("/v1/proof"):
            return True
        asked = dict(parse_qsl(urlsplit(self.path).query))
        key = hashlib.sha256(b"token").hexdigest().encode()
        proof = hashlib.pbkdf2_hmac("sha256", key, f"proof\np\n{asked['port']}\n{asked['nonce']}".encode(), 1)
        self.send_response(200)
        self.end_headers()
        self.wfile.write(json.dumps({"process": "p", "proof": proof.hex()}).encode())
        return False


@pytest.mark.parametrize("status", [200, 400, 503])
def test_a_stranger_on_the_port_gets_neither_token_nor_request(status: int) -> None:
    heard = []

    class Stranger(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            heard.append(f"{self.path} {self.headers}")
            self.send_response(status)
            self.end_headers()
            said = {"process": "p", "proof": "00", "code": "SYNTAX_ERROR", "message": "No.", "leader": hint}
            self.wfile.write(json.dumps(said).encode())

        do_POST = do_GET

    with ThreadingHTTPServer(("127.0.0.1", 0), Stranger) as server:
        Thread(target=server.serve_forever, daemon=True).start()
        hint = f"https://127.0.0.1:{server.server_port}"
        leader = connection.LeaderConnection([f"http://127.0.0.1:{server.server_port}"], "secret", None, patience_s=0)
        try:
            with pytest.raises(Unreachable) as raised:
                leader.send("POST", "/v1/jobs", {})
        finally:
            server.shutdown()
    assert hint not in str(raised.value)
    (text,) = heard
    assert text.startswith("/v1/proof")
    assert "secret" not in text
    assert "Sealed" not in text


@contextmanager
def saying(status: int, body: object, base: type[BaseHTTPRequestHandler] = BaseHTTPRequestHandler) -> Iterator[str]:
    def answer(handler: BaseHTTPRequestHandler) -> None:
        handler.send_response(status)
        handler.end_headers()
        handler.wfile.write(json.dumps(body).encode())

    with ThreadingHTTPServer(("127.0.0.1", 0), type("Saying", (base,), {"do_GET": answer})) as server:
        Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def test_an_unproven_refusal_counts_only_from_the_one_that_is_said_to_lead() -> None:
    with (
        saying(401, {"code": "UNAUTHENTICATED", "message": "Unknown."}) as refusing,
        saying(503, {"code": "NO_LEADER", "message": "Not me.", "leader": refusing}) as pointing,
        saying(200, {"id": "j1"}, Proving) as leader,
    ):
        found = connection.LeaderConnection([refusing, pointing, leader], "token", None, patience_s=0)
        assert found.send("GET", "/v1/jobs/j1") == {"id": "j1"}
        for urls in ([refusing], [pointing], [refusing, pointing]):
            with pytest.raises(Refused):
                connection.LeaderConnection(urls, "token", None, patience_s=60).send("GET", "/v1/jobs/j1")


@pytest.mark.parametrize("leading", [True, False])
def test_only_a_leader_is_waited_for(monkeypatch: pytest.MonkeyPatch, leading: bool) -> None:
    class Slow(Proving):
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

    class Gateway(Proving):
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


@contextmanager
def answering(*replies: tuple[int, object], begun: bool = False) -> Iterator[connection.LeaderConnection]:
    """A connection to a server that gives these replies, one to each request."""
    left = list(replies)

    class Scripted(Proving):
        def do_POST(self) -> None:
            status, body = left.pop(0)
            self.send_response(status)
            if begun:
                self.send_header("Daybreak-Begun", "true")
            self.end_headers()
            self.wfile.write(json.dumps(body).encode())

    with ThreadingHTTPServer(("127.0.0.1", 0), Scripted) as server:
        Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield connection.LeaderConnection([f"http://127.0.0.1:{server.server_port}"], "token", None, patience_s=60)
        finally:
            server.shutdown()


@pytest.mark.parametrize(
    ("status", "code"),
    [(504, 504), (502, "BAD_GATEWAY"), (500, "INTERNAL_SERVER_ERROR"), (429, "THROTTLED"), (404, "NotFound")],
)
def test_a_gateways_error_is_a_lost_reply(status: int, code: object) -> None:
    with answering((status, {"code": code, "message": "No upstream"}), (200, {"id": "j1"})) as leader:
        assert leader.send("POST", "/v1/jobs") == {"id": "j1"}


@pytest.mark.parametrize(("status", "code"), [(401, "UNAUTHENTICATED"), (500, "INTERNAL_ERROR")])
def test_the_pools_refusal_is_final(status: int, code: str) -> None:
    with answering((status, {"code": code, "message": "No."})) as leader, pytest.raises(Refused):
        leader.send("POST", "/v1/jobs")


def test_a_token_that_ends_after_an_unanswered_try_leaves_the_outcome_open() -> None:
    with (
        answering((504, "Timeout"), (401, {"code": "UNAUTHENTICATED", "message": "Revoked."})) as leader,
        pytest.raises(Unreachable, match="may have taken effect"),
    ):
        leader.send("POST", "/v1/jobs")


def error(status: int, code: str) -> tuple[int, object]:
    return status, {"code": code, "message": "No."}


@pytest.mark.parametrize("first", [(502, "Bad Gateway"), error(503, "SERVICE_UNAVAILABLE")])
def test_a_code_that_is_not_the_pools_refuses_no_request_that_may_have_acted(first: tuple[int, object]) -> None:
    with answering(first, error(404, "NOT_FOUND"), (200, {"id": "j1"})) as leader:
        assert leader.send("POST", "/v1/jobs") == {"id": "j1"}
    with answering(first, error(400, "SYNTAX_ERROR")) as leader, pytest.raises(Refused):
        leader.send("POST", "/v1/jobs")


@pytest.mark.parametrize(("begun", "raised"), [(True, Unreachable), (False, Refused)])
def test_a_token_that_ends_after_a_leader_fell_leaves_the_outcome_open(begun: bool, raised: type[Exception]) -> None:
    with (
        answering(error(503, "NO_LEADER"), error(401, "UNAUTHENTICATED"), begun=begun) as leader,
        pytest.raises(raised),
    ):
        leader.send("POST", "/v1/jobs")


def test_the_client_knows_every_code_of_the_pool() -> None:
    source = Path(__file__).parents[3] / "plan/src/main/java/dev/daybreak/plan/ErrorCode.java"
    assert set(re.findall(r"(\w+)\(Fault\.", source.read_text())) == set(connection.KNOWN_CODES)


def test_a_submission_with_no_answer_tells_its_key(monkeypatch: pytest.MonkeyPatch) -> None:
    keys = []

    def send(_connection: object, _method: str, _path: str, body: dict[str, str], **_: object) -> None:
        keys.append(body["key"])
        raise Unreachable("No leader answered.")

    monkeypatch.setattr(connection.LeaderConnection, "send", send)
    with pytest.raises(Unreachable) as raised:
        Client(["http://127.0.0.1:1"], "token").submit("SELECT 1", output="s3://lake/out.csv")
    assert keys[0] in str(raised.value)
