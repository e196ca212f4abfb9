"""Other names for the stores' files, with ETags of their own, so that no engine can tell that they are the same.

A folder `as-N/` in a key is left out. Below a folder `times-N/`, which is left out too, each file is there N times,
as `copyK-NAME`. Below `on-K-of-N/` there are only the files of store K of N.
"""

import re
from dataclasses import dataclass, replace

from .s3 import Entry

FOLDERS = re.compile(r"(?:as-(\d+)/)?(?:times-(\d+)/)?(?:on-(\d+)-of-(\d+)/)?")
COPY = re.compile(r"(?<=/)copy(\d+)-(?=[^/]*$)")
ALIASED = re.compile(r"(?<=/)(?:as|times)-\d+/")
MARK = re.compile(r"-as\d+copy\d+")


def aliased(table: str, number: int, copies: int) -> str:
    """The folder of a table under its alias `number`, or under its own name for 0."""
    return (f"as-{number}/" if number else "") + (f"times-{copies}/" if copies > 1 else "") + table


@dataclass(frozen=True)
class Alias:
    """The aliasing folders of a key or prefix, and where in it they begin."""

    at: int
    folders: str
    number: int
    copies: int
    store: int
    stores: int

    def real_key(self, key: str) -> str:
        key = key[: self.at] + key[self.at + len(self.folders) :]
        return COPY.sub("", key) if self.copies > 1 else key

    def etag(self, real_etag: str, key: str) -> str:
        copy = COPY.search(key)
        return f'{real_etag[:-1]}-as{self.number}copy{copy[1] if copy else 0}"'

    def entries(self, real: Entry) -> list[Entry]:
        if first_number(real.key.rpartition("/")[2]) % self.stores != self.store:
            return []
        key = real.key[: self.at] + self.folders + real.key[self.at :]
        folder, _, name = key.rpartition("/")
        keys = [f"{folder}/copy{copy}-{name}" for copy in range(self.copies)] if self.copies > 1 else [key]
        return [replace(real, key=key, etag=self.etag(real.etag, key)) for key in keys]


def alias_in(key: str) -> Alias | None:
    first = ALIASED.search(key)
    folders = first and FOLDERS.match(key, first.start())
    if not folders:
        return None
    number, copies, store, stores = folders.groups()
    return Alias(folders.start(), folders[0], int(number or 0), int(copies or 1), int(store or 0), int(stores or 1))


def first_number(name: str) -> int:
    number = re.search(r"\d+", name)
    return int(number[0]) if number else 0


def real_etag(etag: str) -> str:
    return MARK.sub("", etag)
