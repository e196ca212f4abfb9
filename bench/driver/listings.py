"""Answers a listing from all the stores."""

import re
import threading
import time
from bisect import bisect_right
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from xml.sax.saxutils import escape

from .aliases import Alias, alias_in
from .pool import Pool
from .s3 import BUCKET, PAGE_ENTRIES, Bucket, Entry

INPUTS = "in/"
JOB_FOLDER = re.compile(r"(?P<run>out/[^/]+/)[^/]+/")
# About what S3 takes for a page. Merging the stores' pages in Python for every request would take seconds.
LEAST_S = 0.03


@dataclass
class Latest:
    lock: threading.Lock = field(default_factory=threading.Lock)
    began: float = -1
    xml: bytes = b""


class Listings:
    def __init__(self, pool: Pool) -> None:
        self.stores = [Bucket(pool, host) for host in pool.stores]
        self.threads = ThreadPoolExecutor(4 * len(self.stores))
        self.latest: defaultdict[tuple[str, str, str, int], Latest] = defaultdict(Latest)
        self.seen: set[str] = set()
        self.inputs: dict[str, list[list[Entry]]] = {}
        self.aliases: dict[tuple[str, str], list[Entry]] = {}
        self.asking: defaultdict[str, threading.Lock] = defaultdict(threading.Lock)

    def answer(self, query: dict[str, str]) -> bytes:
        """A continuation token is the last key of the page before it."""
        after = query.get("continuation-token") or query.get("start-after", "")
        most = min(int(query.get("max-keys", PAGE_ENTRIES)), PAGE_ENTRIES)
        prefix, arrived = query.get("prefix", ""), time.monotonic()
        if self.is_absent(prefix, arrived):
            page = xml(prefix, [], more=False)
        else:
            page = self.fresh_page((prefix, query.get("delimiter", ""), after, most), arrived)
        time.sleep(max(0, arrived + LEAST_S - time.monotonic()))
        return page

    def is_absent(self, prefix: str, arrived: float) -> bool:
        """Each new job lists its own folder. A burst shares one look above them, or 45 stores take 10 s a night."""
        if prefix in self.seen or not (folder := JOB_FOLDER.fullmatch(prefix)):
            return False
        above = self.fresh_page((folder["run"], "/", "", PAGE_ENTRIES), arrived).decode()
        if f"<Prefix>{escape(prefix)}<" in above or "<IsTruncated>true<" in above:
            self.seen.add(prefix)
        return prefix not in self.seen

    def fresh_page(self, request: tuple[str, str, str, int], arrived: float) -> bytes:
        # A listing that began after this request came is as fresh as its own would be. Inputs never change in a step.
        latest = self.latest[request]
        with latest.lock:
            if latest.began < (0 if request[0].startswith(INPUTS) else arrived):
                began = time.monotonic()
                latest.xml, latest.began = self.page(*request), began
            return latest.xml

    def page(self, prefix: str, delimiter: str, after: str, most: int) -> bytes:
        if alias := alias_in(prefix):
            entries = self.aliased(alias, prefix, delimiter)
            first = bisect_right(entries, after, key=lambda entry: entry.key)
            return xml(prefix, entries[first : first + most], first + most < len(entries))
        pages = list(self.threads.map(lambda store: store.page(prefix, delimiter, after, most), self.stores))
        # Beyond the first end of a page, that store may have entries which it has not given.
        ends = [entries[-1].key for entries, more in pages if more and entries]
        found = {entry for entries, _ in pages for entry in entries if not ends or entry.key <= min(ends)}
        entries = sorted(entry for entry in found if entry.key > after)
        return xml(prefix, entries[:most], bool(ends) or len(entries) > most)

    def inputs_below(self, prefix: str) -> list[list[Entry]]:
        """Each store's. They are asked once for all of a folder's aliases."""
        with self.asking[prefix]:
            if prefix not in self.inputs:
                self.inputs[prefix] = list(self.threads.map(lambda store: list(store.entries(prefix)), self.stores))
            return self.inputs[prefix]

    def aliased(self, alias: Alias, prefix: str, delimiter: str) -> list[Entry]:
        """In order. They are made once, or each page would take as long as the whole listing."""
        if (prefix, delimiter) in self.aliases:
            return self.aliases[prefix, delimiter]
        found = set()
        for real in self.inputs_below(alias.real_key(prefix)):
            for entry in (named for file in real for named in alias.entries(file) if named.key.startswith(prefix)):
                end = entry.key.find(delimiter, len(prefix)) if delimiter else -1
                found.add(entry if end < 0 else Entry(entry.key[: end + len(delimiter)]))
        return self.aliases.setdefault((prefix, delimiter), sorted(found, key=lambda entry: entry.key))


def xml(prefix: str, entries: list[Entry], more: bool) -> bytes:
    def element(tag: str, text: object) -> str:
        return f"<{tag}>{escape(str(text))}</{tag}>"

    parts = [element("Name", BUCKET), element("Prefix", prefix), element("KeyCount", len(entries))]
    parts.append(element("IsTruncated", str(more).lower()))
    if more and entries:
        parts.append(element("NextContinuationToken", entries[-1].key))
    for entry in entries:
        if entry.etag:
            fields = {"Key": entry.key, "ETag": entry.etag, "Size": entry.size, "LastModified": entry.modified}
            parts.append(f"<Contents>{''.join(element(*field) for field in fields.items())}</Contents>")
    parts += [f"<CommonPrefixes>{element('Prefix', e.key)}</CommonPrefixes>" for e in entries if not e.etag]
    return f"<ListBucketResult>{''.join(parts)}</ListBucketResult>".encode()
