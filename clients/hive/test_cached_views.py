"""A session's cached views, through the gateway."""

import signal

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
