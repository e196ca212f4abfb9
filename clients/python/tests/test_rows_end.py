"""A result ends only with its last page."""

from collections.abc import Iterator
from typing import Any

import pytest

from daybreak.rows import Rows

FIRST = {"columns": [{"name": "n", "type": "INTEGER"}], "rows": [["1"]], "next": 1}


def test_an_empty_page_is_not_the_end() -> None:
    assert list(Rows(iter([FIRST, {"rows": [], "next": 1}, {"rows": [["2"]]}]))) == [(1,), (2,)]


@pytest.mark.parametrize("failure", [ConnectionError, KeyboardInterrupt])
def test_rows_do_not_end_after_a_failed_fetch(failure: type[BaseException]) -> None:
    def pages() -> Iterator[Any]:
        yield FIRST
        raise failure

    rows = Rows(pages())
    assert next(rows) == (1,)
    with pytest.raises(failure):
        next(rows)
    for _ in range(2):
        with pytest.raises(RuntimeError, match="more rows"):
            list(rows)
