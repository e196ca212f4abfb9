"""The few calls to a store that the driver makes. Its machines need nothing beyond Python's own library."""

import hashlib
import hmac
import shutil
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass
from http import HTTPStatus
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection
from pathlib import Path
from urllib.parse import quote, urlencode
from xml.etree import ElementTree

from . import certificates
from .pool import Pool

ACCESS_KEY, REGION = "night", "us-east-1"
STALE_KEY = "no-longer-valid"
BUCKET, RECORDS = "night", "records"
PAGE_ENTRIES = 1000
TIMEOUT_S = 120
BUSY_TRIES = 200
BLOCK_BYTES = 1 << 20


@dataclass(frozen=True, order=True)
class Entry:
    """An object in a listing, or a folder, which has no ETag."""

    key: str
    etag: str = ""
    size: int = 0
    modified: str = ""


def signed_headers(secret: str, method: str, authority: str, path: str, query: str) -> dict[str, str]:
    """Signature version 4, of a path and a sorted query that are already encoded."""
    now = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    scope = f"{now[:8]}/{REGION}/s3/aws4_request"
    headers = {"host": authority, "x-amz-content-sha256": "UNSIGNED-PAYLOAD", "x-amz-date": now}
    lines = "".join(f"{name}:{value}\n" for name, value in headers.items())
    request = "\n".join([method, path, query, lines, ";".join(headers), "UNSIGNED-PAYLOAD"])
    key = f"AWS4{secret}".encode()
    for part in [
        *scope.split("/"),
        f"AWS4-HMAC-SHA256\n{now}\n{scope}\n{hashlib.sha256(request.encode()).hexdigest()}",
    ]:
        key = hmac.digest(key, part.encode(), "sha256")
    credential = f"Credential={ACCESS_KEY}/{scope}, SignedHeaders={';'.join(headers)}, Signature={key.hex()}"
    return headers | {"authorization": f"AWS4-HMAC-SHA256 {credential}"}


class Bucket:
    """One bucket of one server. Each thread keeps a connection to it. Failures are OSErrors."""

    def __init__(self, pool: Pool, host: str, name: str = BUCKET) -> None:
        self.secret, self.authority, self.name = pool.secret, f"{host}:{pool.store_port(host)}", name
        self.own, self.tls = threading.local(), certificates.context(pool)

    def get(self, key: str) -> bytes | None:
        reply = self.call("GET", key)
        content = reply.read()
        return content if reply.status == HTTPStatus.OK else None

    def download(self, key: str, file: Path) -> None:
        file.parent.mkdir(parents=True, exist_ok=True)
        with file.open("wb") as target:
            shutil.copyfileobj(self.call("GET", key), target, BLOCK_BYTES)

    def put(self, key: str, content: bytes | Path) -> None:
        self.call("PUT", key, content=content).read()

    def delete(self, key: str) -> None:
        self.call("DELETE", key).read()

    def page(
        self, prefix: str, delimiter: str = "", after: str = "", most: int = PAGE_ENTRIES
    ) -> tuple[list[Entry], bool]:
        """The first entries after a key, in order, and whether there are more."""
        query = {
            "delimiter": delimiter,
            "list-type": "2",
            "max-keys": str(most),
            "prefix": prefix,
            "start-after": after,
        }
        result = ElementTree.fromstring(self.call("GET", "", {k: v for k, v in query.items() if v}).read())
        entries = [Entry(folder.findtext("{*}Prefix", "")) for folder in result.iterfind("{*}CommonPrefixes")]
        for item in result.iterfind("{*}Contents"):
            key, etag, size, modified = (
                item.findtext("{*}" + tag, "") for tag in ("Key", "ETag", "Size", "LastModified")
            )
            entries.append(Entry(key, etag, int(size), modified))
        return sorted(entries), result.findtext("{*}IsTruncated") == "true"

    def entries(self, prefix: str) -> Iterator[Entry]:
        after, more = "", True
        while more:
            entries, more = self.page(prefix, after=after)
            yield from entries
            after = entries[-1].key if entries else after

    def call(
        self, method: str, key: str, query: dict[str, str] | None = None, content: bytes | Path = b""
    ) -> HTTPResponse:
        path, encoded = quote(f"/{self.name}/{key}"), urlencode(query or {}, quote_via=quote)
        for _ in range(BUSY_TRIES):
            try:
                reply = self.send(method, path, encoded, content)
            except (OSError, HTTPException):
                # The server may have closed an idle connection.
                try:
                    reply = self.send(method, path, encoded, content)
                except HTTPException as error:
                    raise OSError(f"{self.authority}: {error!r}") from error
            if reply.status < HTTPStatus.MULTIPLE_CHOICES or (reply.status == HTTPStatus.NOT_FOUND and method == "GET"):
                return reply
            problem = reply.read()
            if reply.status not in (HTTPStatus.SERVICE_UNAVAILABLE, HTTPStatus.TOO_MANY_REQUESTS):
                break
            time.sleep(0.1)
        raise OSError(f"{method} {self.authority}{path} gave {reply.status}: {problem[:300]!r}")

    def connect(self) -> HTTPConnection:
        if self.tls:
            return HTTPSConnection(self.authority, timeout=TIMEOUT_S, blocksize=BLOCK_BYTES, context=self.tls)
        return HTTPConnection(self.authority, timeout=TIMEOUT_S, blocksize=BLOCK_BYTES)

    def send(self, method: str, path: str, query: str, content: bytes | Path) -> HTTPResponse:
        connection: HTTPConnection = vars(self.own).pop("connection", None) or self.connect()
        headers = signed_headers(self.secret, method, self.authority, path, query)
        if isinstance(content, Path):
            with content.open("rb") as file:
                connection.request(method, path, file, headers | {"content-length": str(content.stat().st_size)})
        else:
            connection.request(method, f"{path}?{query}" if query else path, content, headers)
        reply = connection.getresponse()
        self.own.connection = connection
        return reply
