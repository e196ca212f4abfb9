"""A session's cached views, through the gateway."""

import json
import signal

import pytest
from conftest import until
from test_gateway import connect, pool, run  # noqa: F401


def test_a_cached_view_keeps_its_rows_under_a_new_leader(pool):  # noqa: F811
    connection = connect(pool)
    run(connection, "CREATE TABLE live AS FROM range(1, 6); CREATE TABLE archive USING parquet AS SELECT 0L AS id")
    run(connection, "CACHE LAZY TABLE batch AS SELECT id FROM live WHERE id <= (SELECT max(id) + 2 FROM archive)")
    assert run(connection, "TABLE batch") == [(1,), (2,)]
    run(connect(pool), "INSERT INTO live VALUES (-1)")
    run(connection, "INSERT INTO archive TABLE batch")
    pool.signal(pool.leader(), signal.SIGKILL)
    run(connection, "DELETE FROM live WHERE id IN (SELECT id FROM batch)")
    assert run(connection, "TABLE archive") == [(0,), (1,), (2,)]
    assert run(connection, "TABLE live") == [(-1,), (3,), (4,), (5,)]
    assert run(connection, "TABLE batch") == [(-1,), (3,), (4,)]
    pool.command("up", "--dir", pool.file.parent)


def folders(pool):  # noqa: F811
    return {path.name for path in pool.file.parent.glob("state/rows/*")}


def test_cached_rows_need_their_grants_and_go_with_their_session(pool):  # noqa: F811
    before = folders(pool)
    feed = pool.folder / "feed"
    feed.mkdir()
    (feed / "a.csv").write_text("id\n1\n2\n")
    pool.command("team", "grant", "cachers", "--read", feed)
    pool.command("table", "set", "feed", feed, "--team", "cachers")
    pool.command("token", "create", "cachers", "--output", pool.folder / "cachers.json")
    connection = connect(pool, token=json.loads((pool.folder / "cachers.json").read_text())["token"])
    run(connection, "CACHE TABLE batch AS TABLE feed")
    (feed / "a.csv").unlink()
    assert run(connection, "TABLE batch") == [(1,), (2,)]
    own = folders(pool) - before
    assert len(own) == 1
    pool.command("team", "revoke", "cachers", "--read", feed)
    with pytest.raises(Exception, match="may not read"):
        run(connection, "TABLE batch")
    connection.close()
    until(lambda: not own & folders(pool))
