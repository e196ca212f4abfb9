"""A job's result, as Python values."""

from collections.abc import Callable, Iterator
from contextlib import suppress
from datetime import date, datetime
from decimal import Decimal
from typing import Any, NamedTuple

from .pager import Pager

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
    """An iterator of tuples, which fetches each page when it is reached. It can go on after a failed fetch."""

    def __init__(self, fetch: Callable[[Any], Any]) -> None:
        self._texts = Pager(fetch, lambda page: page["rows"])
        self.columns = [Column(column["name"], column["type"]) for column in self._texts.page()["columns"]]
        self._readers = [VALUE_BY_TYPE.get(_kind(column.type), str) for column in self.columns]

    def __iter__(self) -> Iterator[tuple[Any, ...]]:
        return self

    def __next__(self) -> tuple[Any, ...]:
        row = zip(self._readers, next(self._texts), strict=True)
        return tuple([None if text is None else read(text) for read, text in row])


def _kind(sql_type: str) -> str:
    return "ARRAY" if sql_type.endswith("]") else sql_type.partition("(")[0]


def _time(kind: type[date], text: str) -> date | str:
    """Python has only the years 1 to 9999, so any other time stays text."""
    with suppress(ValueError):
        return kind.fromisoformat(text)
    return text
