"""Reads a list that the API gives in pages."""

from collections.abc import Callable, Iterable, Iterator
from typing import Any


class Pager(Iterator[Any]):
    """The items of all pages. `fetch` takes a page's `next`, or None for the first.

    Invariant: only the last page ends it. A generator would also end after a failed fetch, so a reader
    that went on would miss items. This asks for the same page again.
    """

    def __init__(self, fetch: Callable[[Any], Any], items_of: Callable[[Any], Iterable[Any]]) -> None:
        self._fetch = fetch
        self._items_of = items_of
        self._page: Any = None
        self._items: Iterator[Any] = iter(())

    def page(self) -> Any:
        """The page that is being read."""
        if self._page is None:
            self._turn_to(None)
        return self._page

    def __next__(self) -> Any:
        while (item := next(self._items, None)) is None:
            if self._page is not None and self._page.get("next") is None:
                raise StopIteration
            self._turn_to(self._page and self._page["next"])
        return item

    def _turn_to(self, start: Any) -> None:
        page = self._fetch(start)
        self._page, self._items = page, iter(self._items_of(page))
