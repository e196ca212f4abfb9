"""Repeats a request, from coordinator to coordinator, until the leader answers it."""

import json
import os
import re
import ssl
import time
import uuid
from collections.abc import Callable, Sequence
from contextlib import suppress
from http import HTTPStatus
from http.client import HTTPException
from pathlib import Path
from typing import Any
from urllib.error import HTTPError
from urllib.parse import urlsplit
from urllib.request import HTTPRedirectHandler, HTTPSHandler, ProxyHandler, Request, build_opener

from .model import DaybreakError, Refused, Unreachable
from .seal import TokenSeal

FIRST_TIMEOUT_S = 3.0
PAUSE_BETWEEN_ROUNDS_S = 0.2
CLUSTER_FILE_VERSION = 1
JSON = {"Content-Type": "application/json"}
PLAIN_URL = re.compile(r"http://([A-Za-z0-9.-]+|\[::1]):\d{1,5}")
ERROR_STATUSES = (400, 401, 403, 404, 405, 409, 503)
INTERNAL_CODES = ("INTERNAL_ERROR", "OUT_OF_MEMORY")
KNOWN_CODES = (
    "SYNTAX_ERROR",
    "UNKNOWN_NAME",
    "TYPE_MISMATCH",
    "NOT_SUPPORTED",
    "LIMIT_EXCEEDED",
    "INVALID_ARGUMENT",
    "OVERFLOW",
    "BAD_CAST",
    "BAD_DATA",
    "TABLE_NOT_FOUND",
    "INPUT_CHANGED",
    "OUTPUT_EXISTS",
    "WRITE_CONFLICT",
    "JOB_NOT_FOUND",
    "UPSTREAM_FAILED",
    "UNAUTHENTICATED",
    "ACCESS_DENIED",
    "CANCELLED",
    "UPLOAD_GONE",
    "OUTCOME_UNKNOWN",
    "KEY_IN_DOUBT",
    "FUNCTION_FAILED",
    "STORE_UNAVAILABLE",
    "NO_LEADER",
    "NODE_FAILED",
    "DISK_FULL",
    "DISK_FAILED",
    "CORRUPT_RUN",
    *INTERNAL_CODES,
)


def read_cluster_file(path: str | os.PathLike[str] | None = None) -> tuple[list[str], str, Path | None]:
    """The coordinators, token and authority in a `cluster.json`."""
    name = path or os.environ.get("DAYBREAK_CLUSTER")
    if not name:
        raise DaybreakError("Set DAYBREAK_CLUSTER to the path of a cluster.json.")
    file = Path(name)
    try:
        cluster = json.loads(file.read_bytes())
        coordinators, token = cluster["coordinators"], cluster["token"]
    except (OSError, ValueError, KeyError, TypeError) as error:
        raise DaybreakError(f"Cannot read {file} as a cluster.json: {error!r}") from error
    if cluster.get("version", CLUSTER_FILE_VERSION) > CLUSTER_FILE_VERSION:
        raise DaybreakError(f"{file} needs a newer client.")
    authority = file.parent / cluster["authority"] if cluster.get("authority") else None
    return coordinators, token, authority


def _is_own_error(status: int, body: object) -> bool:
    """A gateway may have passed the request on, whatever it then says, so its error is no refusal."""
    if not isinstance(body, dict) or not all(isinstance(body.get(key), str) for key in ("code", "message")):
        return False
    if status == HTTPStatus.INTERNAL_SERVER_ERROR:
        return body["code"] in INTERNAL_CODES
    return status in ERROR_STATUSES and re.fullmatch("[A-Z][A-Z0-9_]*", body["code"]) is not None


def _has_tls(url: str) -> bool:
    return url.lower().startswith("https:")


def _hints_in(reply: dict[str, Any], url: str) -> set[str]:
    """A stranger's hint must not lead to TLS, over which the token is sent as it is."""
    hint = reply.get("leader")
    return {hint} if isinstance(hint, str) and hint != url and (_has_tls(url) or PLAIN_URL.fullmatch(hint)) else set()


def _may_have_acted_before(refusal: str) -> Unreachable:
    return Unreachable(f"{refusal} An earlier try got no answer, and may have taken effect.")


class _UnsentError(OSError):
    """A failure before the request itself was sent."""


class _DisownedError(Exception):
    """A listener says that it does not know the token, as any stranger could."""


class _NoRedirects(HTTPRedirectHandler):
    """The API sends none. Following a gateway's would turn a POST into a GET, and hand the token on."""

    def redirect_request(self, *_: object, **__: object) -> None:
        return None


class LeaderConnection:
    def __init__(self, coordinators: Sequence[str], token: str, authority: Path | None, patience_s: float) -> None:
        if not coordinators:
            raise ValueError("A cluster needs the URL of at least one coordinator.")
        self._coordinators = list(coordinators)
        self._token = token
        self._seal = TokenSeal(token)
        self._patience_s = patience_s
        self._opener = build_opener(
            ProxyHandler({}), _NoRedirects(), HTTPSHandler(context=ssl.create_default_context(cafile=authority))
        )

    def send(
        self,
        method: str,
        path: str,
        body: object = None,
        held_s: float = 0,
        unanswered: Callable[[], None] = lambda: None,
    ) -> Any:
        """Return the leader's reply, which the request may ask it to hold for `held_s`.

        `unanswered` is called after each try that may have acted, and has not said so.
        """
        give_up = time.monotonic() + self._patience_s
        timeout_s = FIRST_TIMEOUT_S
        troubles: dict[str, str] = {}
        data = None if body is None else json.dumps(body).encode()
        # All tries of a change share one name, so that a copy that arrives late does nothing.
        headers = JSON if method == "GET" else JSON | {"Idempotency-Key": str(uuid.uuid4())}
        acts = method != "GET" and not held_s
        may_have_acted = False
        while True:
            urls = list(self._coordinators)
            silent = []
            disowning: set[str] = set()
            named_leaders = set(urls) if len(urls) == 1 else set()
            for url in urls:
                try:
                    status, reply, begun = self._authorized(
                        url, Request(url + path, data, headers, method=method), data or b"", timeout_s, held_s
                    )
                except _DisownedError as error:
                    disowning.add(url)
                    troubles[url] = str(error)
                    continue
                except (OSError, HTTPException, json.JSONDecodeError) as error:
                    troubles[url] = str(error)
                    refused = isinstance(getattr(error, "reason", None), ConnectionRefusedError)
                    unsent = isinstance(error, _UnsentError)
                    if not (refused or unsent):
                        may_have_acted = acts
                        unanswered()
                    if isinstance(error.__cause__ if unsent else error, TimeoutError):
                        silent.append(url)
                    continue
                if status == HTTPStatus.OK:
                    self._coordinators = [url, *(other for other in urls if other != url)]
                    return reply
                if status == HTTPStatus.UNAUTHORIZED and may_have_acted:
                    raise _may_have_acted_before(reply["message"])
                # A code that is not known may be a later version's, or a gateway's.
                known = reply["code"] in KNOWN_CODES
                if status != HTTPStatus.SERVICE_UNAVAILABLE and (known or not may_have_acted):
                    raise Refused(reply["code"], reply["message"])
                if begun or not known:
                    may_have_acted = acts
                    unanswered()
                troubles[url] = reply["message"]
                named_leaders |= _hints_in(reply, url)
                urls.extend(named_leaders.difference(urls))
            # That counts only once all have been asked, and only from one that is said to lead.
            if leaders := disowning & named_leaders:
                message = troubles[min(leaders)]
                raise _may_have_acted_before(message) if may_have_acted else Refused("UNAUTHENTICATED", message)
            # A leader that is at work on the request, as on listing a large table, is not missing.
            if time.monotonic() >= give_up and any(self._leads(url) for url in silent):
                give_up = time.monotonic() + self._patience_s
            elif time.monotonic() >= give_up:
                details = "".join(f"\n  {url}: {trouble}" for url, trouble in troubles.items())
                raise Unreachable(f"No leader answered for {self._patience_s:.0f} s.{details}")
            # A paused leader should be left quickly, yet a slow request must get its time in the end.
            if silent:
                timeout_s *= 1.5
            time.sleep(PAUSE_BETWEEN_ROUNDS_S)

    def _leads(self, url: str) -> bool:
        try:
            return bool(self._exchange(Request(url + "/healthz"), FIRST_TIMEOUT_S)[1].get("leading"))
        except (OSError, HTTPException, json.JSONDecodeError):
            return False

    def _is_known(self, url: str) -> bool:
        """Whether only a coordinator can be listening there."""
        return _has_tls(url)

    def _authorized(
        self, url: str, request: Request, body: bytes, timeout_s: float, held_s: float
    ) -> tuple[int, Any, bool]:
        """Without TLS, the request goes only to a listener that has proved that it knows the token."""
        if self._is_known(url):
            request.add_header("Authorization", f"Bearer {self._token}")
            return self._exchange(request, timeout_s + held_s)
        try:
            port, nonce = urlsplit(url).port or 0, str(uuid.uuid4())
            challenge = Request(f"{url}/v1/proof?port={port}&nonce={nonce}")
            challenge.add_header("Authorization", f"Challenge {self._seal.id}")
            status, reply, _ = self._exchange(challenge, timeout_s)
        except (OSError, HTTPException, ValueError) as error:
            raise _UnsentError(str(error)) from error
        if status == HTTPStatus.UNAUTHORIZED:
            raise _DisownedError(reply["message"])
        if status == HTTPStatus.SERVICE_UNAVAILABLE:
            return status, reply, False
        if not self._seal.is_proof(reply, port, nonce):
            raise _UnsentError(
                f"its reply, with status {status}, does not prove that it knows this token, so the request was not "
                "sent. It is another program, or a coordinator older than 0.4.0"
            )
        line = f"{request.get_method()} {request.full_url.removeprefix(url)}"
        request.add_header("Authorization", self._seal.header(reply["process"], line, body))
        return self._exchange(request, timeout_s + held_s)

    def _exchange(self, request: Request, timeout_s: float) -> tuple[int, Any, bool]:
        """The status, the body, and whether the request got past its token's check."""
        try:
            with self._opener.open(request, timeout=timeout_s) as reply:
                return HTTPStatus.OK, json.load(reply), True
        except HTTPError as error:
            with error, suppress(ValueError):
                failure = json.load(error)
                if _is_own_error(error.code, failure):
                    return error.code, failure, "Daybreak-Begun" in error.headers
            raise HTTPException(f"it answered {error.code}, and not as a coordinator does") from error
