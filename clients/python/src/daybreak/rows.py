"""A job's result, as Python values."""

from collections.abc import Callable, Iterator
from contextlib import suppress
from datetime import date, datetime
from decimal import Decimal
from typing import Any, NamedTuple

VALUE_BY_TYPE: dict[str, Callable[[str], Any]] = {
    "BOOLEAN": "true".__eq__,
    **dict.fromkeys(("TINYINT", "SMALLINT", "INTEGER", "BIGINT", "HUGEINT"), int),
    **dict.fromkeys(("FLOAT", "REAL", "DOUBLE"), float),
    "DECIMAL": Decimal,
    "DATE": lambda text: _time(date, text),
    **dict.fromkeys(("TIMESTAMP", "TIMESTAMPTZ"), lambda text: _time(datetime, text)),
}


class Column(NamedTuple):
    name: str
    type: str


class Rows:
    """An iterator of tuples, which fetches each page when it is reached."""

    def __init__(self, pages: Iterator[Any]) -> None:
        first = next(pages)
        self.columns = [Column(column["name"], column["type"]) for column in first["columns"]]
        self._readers = [VALUE_BY_TYPE.get(_kind(column.type), str) for column in self.columns]
        self._pages = pages
        self._page = first
        self._texts = iter(first["rows"])

    def __iter__(self) -> Iterator[tuple[Any, ...]]:
        return self

    def __next__(self) -> tuple[Any, ...]:
        # Invariant: only the last page ends the rows. A failed fetch also exhausts the iterator of pages.
        while (texts := next(self._texts, None)) is None:
            if self._page.get("next") is None:
                raise StopIteration
            if (page := next(self._pages, None)) is None:
                raise RuntimeError("The result has more rows, but a fetch has failed. Read it again with Client.rows.")
            self._page, self._texts = page, iter(page["rows"])
        row = zip(self._readers, texts, strict=True)
        return tuple([None if text is None else read(text) for read, text in row])


def _kind(sql_type: str) -> str:
    return "ARRAY" if sql_type.endswith("]") else sql_type.partition("(")[0]


def _time(kind: type[date], text: str) -> date | str:
    """Python has only the years 1 to 9999, so any other time stays text."""
    with suppress(ValueError):
        return kind.fromisoformat(text)
    return text
