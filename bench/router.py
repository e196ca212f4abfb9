"""Makes several independent S3 servers look like one, on this machine's loopback address.

Usage: router.py PORT SERVER_PORT RECORDS_HOST STORE_HOST...

The bucket "records" is on a server of its own. Any other object is whole on one store: the first number in its
file's name, modulo the number of stores. So its bytes cross the network once, and the stores never talk to each other.
Requests pass unchanged, signatures included. A listing asks every store, and must fit in one page of each.
"""

import re
import select
import sys
from collections import defaultdict, deque
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field
from http import HTTPStatus
from http.client import HTTPConnection, HTTPResponse
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Lock
from time import monotonic
from urllib.parse import parse_qs, urlsplit

PORT, SERVER_PORT, RECORDS, STORES = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3], sys.argv[4:]
BLOCK_BYTES = 1 << 20
TIMEOUT_S = 120
LISTED = re.compile(rb"<Contents>.*?</Contents>")


@dataclass
class Listing:
    """The stores' latest replies for one folder."""

    lock: Lock = field(default_factory=Lock)
    began: float = -1
    pages: list[tuple[HTTPResponse, bytes]] = field(default_factory=list)


listings: defaultdict[str, Listing] = defaultdict(Listing)
idle: defaultdict[str, deque[HTTPConnection]] = defaultdict(deque)
listers = ThreadPoolExecutor(64)


def store_of(key: str) -> str:
    number = re.search(r"\d+", key.rpartition("/")[2])
    return STORES[int(number[0]) % len(STORES) if number else 0]


def connection_to(host: str) -> HTTPConnection:
    while True:
        try:
            connection = idle[host].pop()
        except IndexError:
            return HTTPConnection(host, SERVER_PORT, timeout=TIMEOUT_S)
        closed = select.poll()
        closed.register(connection.sock, select.POLLIN)
        if not closed.poll(0):
            return connection
        connection.close()


class Router(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def route(self) -> None:
        url = urlsplit(self.path)
        bucket, _, key = url.path[1:].partition("/")
        query = parse_qs(url.query)
        try:
            if bucket == "records":
                self.relay(RECORDS)
            elif "list-type" in query:
                self.list_all()
            else:
                self.relay(store_of(key or query.get("prefix", [""])[0]))
        except OSError:
            self.close_connection = True

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = route

    @contextmanager
    def ask(self, host: str) -> Iterator[HTTPResponse]:
        connection = connection_to(host)
        connection.putrequest(self.command, self.path, skip_host=True, skip_accept_encoding=True)
        for name, value in self.headers.items():
            connection.putheader(name, value)
        connection.endheaders()
        length = int(self.headers.get("Content-Length", 0))
        for sent in range(0, length, BLOCK_BYTES):
            wanted = min(BLOCK_BYTES, length - sent)
            block = self.rfile.read(wanted)
            if len(block) < wanted:
                raise ConnectionResetError
            connection.send(block)
        reply = connection.getresponse()
        yield reply
        if connection.sock and reply.isclosed():
            idle[host].append(connection)

    def relay(self, host: str) -> None:
        with self.ask(host) as reply:
            if reply.chunked:
                self.answer(reply, reply.read())
                return
            self.answer(reply, None)
            while block := reply.read(BLOCK_BYTES):
                self.wfile.write(block)
            self.close_connection |= bool(reply.length)

    def list_all(self) -> None:
        def page(host: str) -> tuple[HTTPResponse, bytes]:
            with self.ask(host) as reply:
                return reply, reply.read()

        # A listing that began after this request came is as fresh as its own would be.
        arrived, listing = monotonic(), listings[self.path]
        with listing.lock:
            if listing.began < arrived:
                began = monotonic()
                listing.pages, listing.began = list(listers.map(page, STORES)), began
            pages = listing.pages
        for reply, body in pages:
            if reply.status != HTTPStatus.OK:
                self.answer(reply, body)
                return
            if b"<IsTruncated>true" in body:
                self.send_error(HTTPStatus.BAD_REQUEST, "A store's listing has more than one page")
                return
        listed = b"".join(sorted(entry for _, body in pages for entry in LISTED.findall(body)))
        self.answer(pages[0][0], b"<ListBucketResult><IsTruncated>false</IsTruncated>%s</ListBucketResult>" % listed)

    def answer(self, reply: HTTPResponse, body: bytes | None) -> None:
        """Sends the reply's head, and another body if one is given."""
        self.send_response_only(reply.status)
        for name, value in reply.getheaders():
            if body is None or name.lower() not in ("content-length", "transfer-encoding"):
                self.send_header(name, value)
        if body is not None:
            self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        if body:
            self.wfile.write(body)


ThreadingHTTPServer.request_queue_size = 1024
ThreadingHTTPServer(("127.0.0.1", PORT), Router).serve_forever()
