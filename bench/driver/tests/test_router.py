"""The router, before two real MinIO servers."""

import random
import ssl
import tempfile
import unittest
from base64 import b64encode
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from hashlib import md5
from http.client import HTTPConnection, HTTPResponse
from pathlib import Path
from unittest.mock import patch
from xml.etree import ElementTree

from .. import certificates
from ..pool import Layout, Machine, Pool, Port
from ..router import Router
from ..s3 import Bucket, signed_headers
from ..store import serving

FILES = 25


class RouterTest(unittest.TestCase):
    pool = Pool(Layout.SEPARATE, "127.0.0.11", ["127.0.0.12", "127.0.0.13"], [], [], 1, "1g", 7900, "test-secret")
    authority = f"127.0.0.1:{pool.port(Port.ROUTER)}"
    router: Router

    @classmethod
    def setUpClass(cls) -> None:
        folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        for host in cls.pool.stores:
            cls.enterClassContext(serving(Machine(cls.pool, folder, host, folder / host, folder)))
        cls.router = Router(cls.pool)
        for number in range(FILES):
            Bucket(cls.pool, cls.pool.stores[number % 2]).put(f"in/w/t/f{number:02}.parquet", b"file %d" % number)

    def setUp(self) -> None:
        self.routed = Bucket(self.pool, self.pool.client)
        self.routed.authority = self.authority

    def call(self, method: str, path: str, query: str = "", body: bytes = b"", **headers: str) -> HTTPResponse:
        connection = HTTPConnection(self.authority)
        self.addCleanup(connection.close)
        signed = signed_headers(self.pool.secret, method, self.authority, path, query)
        connection.request(
            method, f"{path}?{query}", body, signed | {k.replace("_", "-"): v for k, v in headers.items()}
        )
        return connection.getresponse()

    def keys(self, prefix: str, page_entries: int) -> list[str]:
        """By continuation tokens, as the AWS SDK lists."""
        keys: list[str] = []
        token: str | None = ""
        while token is not None:
            query = f"continuation-token={token}&list-type=2&max-keys={page_entries}&prefix={prefix}"
            page = ElementTree.fromstring(self.call("GET", "/night", query).read())
            self.assertLessEqual(len(page.findall("Contents")), page_entries)
            keys += [key.text or "" for key in page.iterfind("Contents/Key")]
            token = page.findtext("NextContinuationToken")
        return keys

    def test_pages_give_each_file_of_every_store_once(self) -> None:
        for page_entries in (1, 4, FILES, 1000):
            self.assertEqual(self.keys("in/w/t/", page_entries), [f"in/w/t/f{n:02}.parquet" for n in range(FILES)])

    def test_a_folder_that_several_stores_have_is_listed_once(self) -> None:
        self.assertEqual([entry.key for entry in self.routed.page("in/w/", "/")[0]], ["in/w/t/"])
        self.assertEqual([entry.key for entry in self.routed.page("in/w/as-3/", "/")[0]], ["in/w/as-3/t/"])

    def test_a_new_jobs_folder_is_not_asked_for_until_any_store_has_it(self) -> None:
        folder = "out/run9/j0_a/"
        with patch.object(self.router.listings, "page", wraps=self.router.listings.page) as page:
            self.assertEqual(self.keys(folder, 100), [])
        self.assertEqual([call.args[0] for call in page.call_args_list], ["out/run9/"])
        Bucket(self.pool, self.pool.stores[1]).put(f"{folder}data/x/1.parquet", b"x")
        self.assertEqual(self.keys(folder, 100), [f"{folder}data/x/1.parquet"])

    def test_copies_have_names_and_etags_of_their_own(self) -> None:
        prefix = "in/w/as-3/times-4/t/"
        self.assertEqual(
            self.keys(prefix, 7), [f"{prefix}copy{c}-f{n:02}.parquet" for c in range(4) for n in range(FILES)]
        )
        entries = [entry for folder in (prefix, "in/w/as-4/t/", "in/w/t/") for entry in self.routed.entries(folder)]
        self.assertEqual(len({entry.etag for entry in entries}), 6 * FILES)

    def test_an_alias_may_have_only_one_stores_files(self) -> None:
        prefix = "in/w/as-3/on-1-of-2/t/"
        self.assertEqual(self.keys(prefix, 7), [f"{prefix}f{n:02}.parquet" for n in range(1, FILES, 2)])
        self.assertEqual(self.routed.get(f"{prefix}f01.parquet"), self.routed.get("in/w/t/f01.parquet"))

    def test_an_alias_is_read_by_the_etag_that_it_is_listed_with(self) -> None:
        *_, other, entry = self.routed.entries("in/w/as-3/times-4/t/")
        reply = self.call("GET", f"/night/{entry.key}", if_match=entry.etag, range="bytes=5-6")
        self.assertEqual((reply.status, reply.getheader("etag"), reply.read()), (206, entry.etag, b"24"))
        self.assertEqual(self.call("HEAD", f"/night/{entry.key}").getheader("etag"), entry.etag)
        self.assertEqual(self.call("GET", f"/night/{entry.key}", if_match=other.etag).status, 412)

    def test_bodies_of_any_size_pass_whole_to_the_store_that_their_number_names(self) -> None:
        def round_trip(size: int) -> None:
            content, key = random.Random(size).randbytes(size), f"out/sizes/j{size}_a.parquet"
            self.routed.put(key, content)
            self.assertEqual(self.routed.get(key), content)
            self.assertEqual(Bucket(self.pool, self.pool.stores[size % 2]).get(key), content)

        with ThreadPoolExecutor(3) as threads:
            list(threads.map(round_trip, [0, 1, 4095, 4096, (512 << 10) + 1, 5_000_000, 2, 3_000_001]))

    def test_the_first_files_of_tables_are_on_different_stores(self) -> None:
        for job, file in ((0, 0), (0, 1), (1, 0)):
            key = f"out/run7/j{job}_a/data/31f/{file:05}-00000.parquet"
            self.routed.put(key, b"x")
            self.assertEqual(Bucket(self.pool, self.pool.stores[(job + file) % 2]).get(key), b"x")

    def test_a_folder_that_lies_on_one_store_is_listed_whole(self) -> None:
        for folder in ("out/run7/j3_a/metadata/", "_delta_log/"):
            keys = [f"{folder}v{number}.json" for number in range(4)]
            for key in keys:
                self.routed.put(key, b"x")
            for bucket in (self.routed, Bucket(self.pool, self.pool.stores[1])):
                self.assertEqual([entry.key for entry in bucket.entries(folder)], keys)

    def test_bodies_pass_whole_over_https(self) -> None:
        folder = self.enterContext(tempfile.TemporaryDirectory())
        secure = replace(self.pool, store_certificate=folder)
        certificates.make(secure)
        self.enterContext(patch.object(self.router, "tls", certificates.router_context(secure)))
        self.routed.tls = ssl.create_default_context(cafile=Path(folder, certificates.CERTIFICATE))
        for size in (0, 4097, 3_000_001):
            content = random.Random(size).randbytes(size)
            self.routed.put("out/tls/j1", content)
            self.assertEqual(self.routed.get("out/tls/j1"), content)

    def test_deleting_many_keys_reaches_every_store(self) -> None:
        keys = [f"out/gone/part-{number}" for number in range(4)]
        for key in keys:
            self.routed.put(key, b"x")
        body = f"<Delete>{''.join(f'<Object><Key>{key}</Key></Object>' for key in keys)}</Delete>".encode()
        reply = self.call("POST", "/night", "delete=", body, content_md5=b64encode(md5(body).digest()).decode())
        self.assertEqual(reply.status, 200)
        self.assertEqual(self.keys("out/gone/", 10), [])
