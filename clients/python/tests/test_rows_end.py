"""A result, or a list of jobs, ends only with its last page."""

from typing import Any

import pytest

from daybreak import Client, Unreachable

COLUMNS = [{"name": "n", "type": "INTEGER"}]


def client_that_gets(*replies: Any) -> tuple[Client, list[str]]:
    client, left, paths = Client(["http://127.0.0.1:1"], "token"), list(replies), []

    def send(_method: str, path: str) -> Any:
        paths.append(path)
        if isinstance(reply := left.pop(0), type):
            raise reply
        return reply

    vars(client._leader)["send"] = send
    return client, paths


def test_an_empty_page_is_not_the_end() -> None:
    pages = {"columns": COLUMNS, "rows": [["1"]], "next": 1}, {"rows": [], "next": 1}, {"rows": [["2"]]}
    assert list(client_that_gets(*pages)[0].rows("j")) == [(1,), (2,)]


@pytest.mark.parametrize("failure", [Unreachable, KeyboardInterrupt])
def test_rows_go_on_where_a_fetch_has_failed(failure: type[BaseException]) -> None:
    client, paths = client_that_gets({"columns": COLUMNS, "rows": [["1"]], "next": 7}, failure, {"rows": [["2"]]})
    rows = client.rows("j")
    assert next(rows) == (1,)
    with pytest.raises(failure):
        next(rows)
    assert (list(rows), list(rows)) == ([(2,)], [])
    assert [path.partition("?")[2] for path in paths] == ["from=0", "from=7", "from=7"]


def test_jobs_go_on_where_a_fetch_has_failed() -> None:
    def page(job: str, **more: str) -> Any:
        return {"jobs": [{"id": job, "team": "t", "state": "failed", "output": "", "progress": 0}], **more}

    client, paths = client_that_gets(Unreachable, page("j2", next="2"), Unreachable, page("j1"))
    jobs = client.jobs()
    for expected in "j2", "j1":
        with pytest.raises(Unreachable):
            next(jobs)
        assert next(jobs).id == expected
    assert list(jobs) == []
    assert [path.partition("?")[2] for path in paths] == ["", "", "before=2", "before=2"]
