"""A store whose requests and replies go wrong by chance."""

import http.client
import io
import random
import re
import socket
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from types import SimpleNamespace
from typing import Any
from urllib.parse import urlsplit

from proxy import Proxy, Rule, head_bytes, operation, read_body, read_head

# The writes that make a change visible.
DECISIVE = re.compile(
    rb"PUT /lake/warehouse/\S*(/v\d+\.metadata\.json|/view\.json|/function\.json|/_schema\.json)"
    rb"|PUT /lake/out/folders\d+/(p[^?\s]*(?!\S*uploadId)[? ]|_[A-Z])|POST /lake/out/folders\d+/\S*uploadId="
)


@dataclass
class SomeRule(Rule):
    chance: float = 1


def error_reply(status: int, code: str | None, bodiless: bool = False) -> bytes:
    body = (
        f'<?xml version="1.0" encoding="UTF-8"?><Error><Code>{code}</Code><Message>.</Message></Error>'.encode()
        if code
        else b"<html>Gateway</html>"
    )
    return head_bytes(
        f"HTTP/1.1 {status} Error",
        {"content-type": "application/xml" if code else "text/html", "content-length": len(body)},
    ) + (b"" if bodiless else body)


@dataclass
class Twist:
    """A reply that goes wrong.

    how: 'error' (in the store's place), 'error-after' (once it has acted), 'late' (an error now, and it acts `late_s`
    later), 'cut' (after the head, whose length shows it), 'cut-body', 'cut-close' (after a head that gives no length),
    'cut-early' (the same, before the store acts).
    """

    how: str
    status: int = 500
    code: str | None = "InternalError"
    ops: tuple[str, ...] = ()
    prefix: str | tuple[str, ...] = ""
    chance: float = 1
    late_s: float = 3
    once: bool = False
    hits: int = 0


class Twisting:
    """Mixed into a Proxy."""

    twists: list[Twist]

    def relay(self, client, store, requests, answers) -> bool:
        if not self.twists:
            return super().relay(client, store, requests, answers)
        first, headers = read_head(requests)
        method, target, _ = first.split(" ")
        op, key = operation(method, target), urlsplit(target).path[1:].partition("/")[2]
        if "expect" in headers:
            client.sendall(b"HTTP/1.1 100 Continue\r\n\r\n")
        request = io.BytesIO(head_bytes(first, headers) + b"".join(read_body(requests, headers)))
        with self.lock:
            twist = next(
                (
                    t
                    for t in self.twists
                    if op in (t.ops or (op,)) and key.startswith(t.prefix) and random.random() < t.chance
                ),
                None,
            )
            if twist:
                twist.hits += 1
                if twist.once:
                    self.twists.remove(twist)
        if twist and twist.how == "cut-early":
            client.sendall(b"HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n")
            return False
        if twist and twist.how in ("error", "late"):
            client.sendall(error_reply(twist.status, twist.code, method == "HEAD"))
            if twist.how == "error":
                return True
            client.shutdown(socket.SHUT_RDWR)
            time.sleep(twist.late_s)
        sent: list[bytes] = []
        goes_on = super().relay(SimpleNamespace(sendall=sent.append), store, request, answers)
        reply = b"".join(each for each in sent if not each.startswith(b"HTTP/1.1 100"))
        head, gap, body = reply.partition(b"\r\n\r\n")
        match twist and reply and twist.how:
            case "late":
                return False
            case "error-after":
                client.sendall(error_reply(twist.status, twist.code, method == "HEAD"))
                return goes_on
            case "cut":
                client.sendall(head + gap)
            case "cut-body":
                client.sendall(head + gap + body[: random.randrange(len(body) or 1)])
            case "cut-close":
                kept = [
                    line
                    for line in head.split(b"\r\n")
                    if not body or not line.lower().startswith((b"content-length", b"transfer-encoding"))
                ]
                client.sendall(b"\r\n".join([*kept, b"connection: close"]) + gap)
            case _:
                client.sendall(reply)
                return goes_on
        return False


class Echoing(Proxy):
    """Tells of decisive writes.

    As a gateway's retries may, it sends some writes twice and gives the second reply, or sends them again much later.
    """

    at_write: Callable[[], object] = staticmethod(lambda: None)
    echo_chance, twice_chance, echoes = 0.0, 0.0, 0

    def relay(self, client: socket.socket, store: socket.socket, requests: Any, answers: Any) -> bool:
        def send(request: bytes) -> None:
            if DECISIVE.match(request):
                self.at_write()
                if random.random() < self.twice_chance:
                    self.echoes += 1
                    self.echo(request)
            if (
                request.startswith((b"PUT /lake/warehouse/", b"DELETE /lake/warehouse/"))
                and b"/data/" not in request[:200]
                and random.random() < self.echo_chance
            ):
                self.echoes += 1
                later(random.choice([1, 4, 12]), self.echo, request)
            store.sendall(request)

        return super().relay(client, SimpleNamespace(sendall=send), requests, answers)

    def echo(self, request: bytes) -> None:
        with socket.create_connection(self.store, 10) as link:
            link.sendall(request)
            with link.makefile("rb") as answers, suppress(EOFError):
                while " 100 " in read_head(answers)[0]:
                    pass


class LakeProxy(Twisting, Echoing):
    holds: dict[str, SimpleNamespace]

    @contextmanager
    def holding(self, schema: str) -> Iterator[threading.Event]:
        """Until the block ends, or for 20 s, no file of the next job that writes in this schema gets through.

        The event is set by its first.
        """
        self.holds[schema] = hold = SimpleNamespace(job=None, reached=threading.Event(), over=threading.Event())
        try:
            yield hold.reached
        finally:
            self.holds.pop(schema).over.set()

    def matching(self, op: str, key: str) -> list:
        if (
            op == "put"
            and (found := re.match(r"warehouse/(g\d+).*/(j[0-9a-f]{16})", key))
            and (hold := self.holds.get(found[1]))
        ):
            if not hold.job:
                hold.job = found[2]
                later(20, hold.over.set)
            if hold.job == found[2]:
                hold.reached.set()
                hold.over.wait()
        return [rule for rule in super().matching(op, key) if random.random() < getattr(rule, "chance", 1)]


def later(seconds: float, function: Callable, *args: object) -> None:
    def run() -> None:
        with suppress(OSError, http.client.HTTPException):
            function(*args)

    timer = threading.Timer(seconds, run)
    timer.daemon = True
    timer.start()
