"""Makes a pool's independent S3 servers look like one, on this machine's loopback address.

The bucket of records is on the client. Any other object is whole on one store: the first number in its file's name,
modulo the number of stores. So its bytes cross the network once, and the stores never talk to each other.
Every table numbers its data files from 0, so the first number in the table's name is added to theirs.
A table's `metadata` is whole on one store, as is any top folder but `in`, `out` and `lake`, so listing it is one call.
"""

import re
import socket
import threading
import time
from collections import Counter, defaultdict, deque
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from urllib.parse import parse_qsl

from . import certificates
from .aliases import Alias, alias_in, first_number, real_etag
from .listings import INPUTS, Listings
from .pool import Pool, Port
from .s3 import RECORDS, STALE_KEY, signed_headers
from .tables import DATA_FILE, METADATA
from .wire import Connection, Head, Pipe

LOOPBACK = "127.0.0.1"
CONTINUE = "100"
OTHER_FOLDER = re.compile(r"(?!in/|out/|lake/)[^/]+/")


class Router:
    def __init__(self, pool: Pool) -> None:
        self.pool, self.listings = pool, Listings(pool)
        self.idle: defaultdict[str, deque[Connection]] = defaultdict(deque)
        self.tls = certificates.router_context(pool)
        self.counting = threading.Lock()
        self.received_bytes = self.sent_bytes = self.requests = 0
        self.read_times: Counter[str] = Counter()
        self.listener = socket.create_server((LOOPBACK, pool.port(Port.ROUTER)), backlog=1024)
        threading.Thread(target=self.accept, daemon=True).start()

    def reads(self) -> Counter[str]:
        """How many reads so far had each "STORE SECONDS", to two digits."""
        with self.counting:
            return self.read_times.copy()

    def accept(self) -> None:
        with suppress(OSError):
            while True:
                threading.Thread(target=self.serve, args=(self.listener.accept()[0],), daemon=True).start()

    def close(self) -> None:
        self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()

    def serve(self, peer: socket.socket) -> None:
        with (
            suppress(OSError),
            closing(Connection(self.tls.wrap_socket(peer, server_side=True) if self.tls else peer)) as client,
            closing(Pipe()) as pipe,
        ):
            while True:
                self.route(client.head(), client, pipe)

    def route(self, request: Head, client: Connection, pipe: Pipe) -> None:
        path, _, encoded = request.line[1].partition("?")
        bucket, _, key = path[1:].partition("/")
        query = dict(parse_qsl(encoded, keep_blank_values=True))
        if "expect" in request.headers:
            client.socket.sendall(b"HTTP/1.1 100 Continue\r\n\r\n")
        if bucket == RECORDS:
            self.relay(request, self.pool.state_host or self.pool.client, client, pipe)
        elif "list-type" in query and not self.home_of(query.get("prefix", "")):
            reply = Head(["HTTP/1.1", "200", "OK"], {"content-type": "application/xml"})
            send_whole(reply, self.listings.answer(query), client)
        elif "delete" in query:
            self.ask_all(request, client)
        elif (alias := alias_in(key)) and request.line[0] in ("GET", "HEAD") and has_right_key(request):
            real_key = alias.real_key(key)
            self.relay(
                self.signed_again(request, f"/{bucket}/{real_key}"), self.store_of(real_key), client, pipe, (alias, key)
            )
        else:
            self.relay(request, self.store_of(key or query.get("prefix", "")), client, pipe)

    def home_of(self, key: str) -> str | None:
        """The store, if one has all that begins so."""
        if table := METADATA.match(key):
            return self.pool.stores[first_number(table["job"]) % len(self.pool.stores)]
        return self.pool.stores[-1] if OTHER_FOLDER.match(key) else None

    def store_of(self, key: str) -> str:
        table = DATA_FILE.fullmatch(key)
        number = first_number(key.rpartition("/")[2]) + (first_number(table["job"]) if table else 0)
        stores = (key.startswith(INPUTS) and self.pool.all_stores) or self.pool.stores
        return self.home_of(key) or stores[number % len(stores)]

    def signed_again(self, request: Head, path: str) -> Head:
        """The client's signature covers the name and the ETag that it knows."""
        method, _, version = request.line
        headers = signed_headers(self.pool.secret, method, request.headers["host"], path, "")
        kept = {name: real_etag(value) for name, value in request.headers.items() if name in ("range", "if-match")}
        return Head([method, path, version], headers | kept)

    def relay(
        self, request: Head, host: str, client: Connection, pipe: Pipe, named: tuple[Alias, str] | None = None
    ) -> None:
        began = time.monotonic()
        with self.connection_to(host) as store:
            client.forward(request, request.length, store, pipe)
            reply = final_reply(store)
            if named and "etag" in reply.headers:
                reply.headers["etag"] = named[0].etag(reply.headers["etag"], named[1])
            length = 0 if request.line[0] == "HEAD" else reply.length
            if "transfer-encoding" in reply.headers and request.line[0] != "HEAD":
                send_whole(reply, store.body(reply), client)
            else:
                store.forward(reply, length, client, pipe)
            if reply.headers.get("connection") == "close":
                raise ConnectionResetError
        with self.counting:
            self.received_bytes += length
            self.sent_bytes += request.length
            self.requests += 1
            if request.line[0] == "GET":
                self.read_times[f"{host} {time.monotonic() - began:.2g}"] += 1

    def ask_all(self, request: Head, client: Connection) -> None:
        """For the deletion of many keys. Deleting one that a store lacks succeeds, so any reply serves."""
        message = request.encoded() + client.body(request)
        for host in self.pool.stores:
            with self.connection_to(host) as store:
                store.socket.sendall(message)
                reply = final_reply(store)
                body = store.body(reply)
            if reply.line[1] != "200":
                break
        send_whole(reply, body, client)

    @contextmanager
    def connection_to(self, host: str) -> Iterator[Connection]:
        connection = self.idle_connection(host) or Connection(
            socket.create_connection((host, self.pool.store_port(host)))
        )
        try:
            yield connection
        except OSError:
            connection.close()
            raise
        self.idle[host].append(connection)

    def idle_connection(self, host: str) -> Connection | None:
        with suppress(IndexError):
            while not (connection := self.idle[host].pop()).is_idle():
                connection.close()
            return connection
        return None


def has_right_key(request: Head) -> bool:
    """Signing a request again must not mend a stale key."""
    return STALE_KEY not in request.headers.get("authorization", "")


def final_reply(store: Connection) -> Head:
    while (reply := store.head()).line[1] == CONTINUE:
        pass
    return reply


def send_whole(reply: Head, body: bytes, client: Connection) -> None:
    reply.headers.pop("transfer-encoding", None)
    reply.headers["content-length"] = str(len(body))
    client.socket.sendall(reply.encoded() + body)
