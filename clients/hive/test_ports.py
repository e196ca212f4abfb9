"""What a team's sockets and unfinished frames can hold, on a real pool."""

import json
import resource
import socket
import struct
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from functools import cache

import pytest
from conftest import Cluster, until
from TCLIService.ttypes import TCloseSessionReq, TExecuteStatementReq
from test_gateway import connect, follower, pool, run  # noqa: F401

from daybreak import State

# ruff: noqa: F811

LOGGED_IN = 5
a_follower = cache(follower)


@pytest.fixture
def sockets() -> Iterator[ExitStack]:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with ExitStack() as stack:
        yield stack


def token_of(pool: Cluster, team):
    pool.command("token", "create", team, "--output", pool.folder / f"{team}.json")
    return json.loads((pool.folder / f"{team}.json").read_text())["token"]


def log_in(pool, token, sockets):
    server, login = a_follower(pool), f"\0token\0{token}".encode()
    raw = sockets.enter_context(socket.create_connection((server["host"], server["port"]), timeout=60))
    raw.sendall(b"\1\0\0\0\5PLAIN\2" + struct.pack(">i", len(login)) + login)
    return raw, raw.recv(100)[0]


def test_sockets_without_a_session_count_for_their_team(pool, sockets):
    token = token_of(pool, "idle")
    assert [log_in(pool, token, sockets)[1] for _ in range(1110)].count(LOGGED_IN) == 1100
    assert run(connect(pool), "SELECT 1") == [(1,)]


def test_a_teams_unfinished_frames_make_only_its_own_large_ones_wait(pool, sockets):
    token, length = token_of(pool, "slow"), 2 << 20
    connection = connect(pool, token=token)
    with ExitStack() as stalled:
        for _ in range(40):
            log_in(pool, token, stalled)[0].sendall(struct.pack(">i", length))
        probe = log_in(pool, token, sockets)[0]
        assert run(connection, "SELECT 1") == [(1,)]
        assert run(connect(pool), f"SELECT 1 /* {'x' * 100_000} */") == [(1,)]
        # It is no message, so the socket would be closed as soon as it was read.
        probe.settimeout(2)
        with suppress(TimeoutError):
            probe.sendall(struct.pack(">i", length) + b"\xff" * length)
        with pytest.raises(TimeoutError):
            probe.recv(1)
    assert run(connection, f"SELECT 1 /* {'x' * 100_000} */") == [(1,)]


def test_a_socket_that_closes_behind_a_second_call_cancels_its_statement(pool):
    connection = connect(pool)
    pool.hold_work()
    try:
        connection.client.send_ExecuteStatement(TExecuteStatementReq(connection.sessionHandle, "FROM range(9)"))
        job = until(lambda: next((job for job in pool.client.jobs() if not job.state.ended), None))
        connection.client.send_CloseSession(TCloseSessionReq(connection.sessionHandle))
        connection._transport.close()
        assert pool.client.wait(job.id, timeout_s=20).state is State.CANCELLED
    finally:
        pool.release_work()


def test_waiting_statements_leave_their_teams_frames_readable(pool, sockets):
    token, length = token_of(pool, "waiting"), 2 << 20
    pool.hold_work()
    try:
        for _ in range(70):
            connection = connect(pool, token=token)
            sockets.callback(connection._transport.close)
            padded = TExecuteStatementReq(connection.sessionHandle, f"FROM range(9) /* {'x' * 950_000} */")
            connection.client.send_ExecuteStatement(padded)
        until(lambda: any(not job.state.ended for job in pool.client.jobs()))
        probe = log_in(pool, token, sockets)[0]
        probe.sendall(struct.pack(">i", length) + b"\xff" * length)
        assert probe.recv(1) == b""
    finally:
        sockets.close()
        pool.release_work()
