"""What a team can reach by way of the catalog, of an operator's job, or of a job that waits."""

import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from conftest import Cluster, running, until

from daybreak import Client, DaybreakError, State


@pytest.fixture(scope="module")
def pool(tmp_path_factory: pytest.TempPathFactory, catalog: str) -> Iterator[Cluster]:
    yield from running(tmp_path_factory.mktemp("guards"), catalog)


def run(client: Client, sql: str, **options: Any) -> list[tuple[Any, ...]]:
    return list(client.query(f"SET a = 1; {sql}", dialect="spark", **options))


def do(client: Client, sql: str, **options: Any) -> None:
    client.wait(client.submit(sql, dialect="spark", **options).id).check()


def schema(pool: Cluster, name: str) -> Path:
    """Creates it with a table `t` of one row, and returns its folder."""
    do(pool.client, f"CREATE SCHEMA {name} COMMENT 'of {name}'; CREATE TABLE {name}.t AS SELECT '{name}' AS s")
    return Path({row[0]: row[1] for row in run(pool.client, f"DESCRIBE EXTENDED {name}.t")}["Location"]).parent


def plain_files(folder: Path) -> Path:
    (folder / "files").mkdir()
    (folder / "files" / "a.csv").write_text("n\n1\n")
    return folder / "files"


def team(pool: Cluster, name: str, *grants: object) -> Client:
    pool.command("team", "grant", name, *grants)
    pool.command("token", "create", name, "--output", pool.folder / f"{name}.json")
    return Client.from_file(pool.folder / f"{name}.json")


def owner(pool: Cluster, name: str) -> tuple[Client, Path]:
    folder = schema(pool, name)
    return team(pool, name, "--read", folder, "--write", folder), folder


def test_a_table_that_a_team_has_named_keeps_its_rights_in_an_operators_job(pool: Cluster) -> None:
    (namer, _), pay = owner(pool, "namer"), schema(pool, "pay")
    output = pool.folder / "named.csv"

    def name(client: Client, path: str) -> None:
        client._leader.send("PUT", "/v1/teams/namer/tables/rates", {"path": path})

    def refuses(sql: str, **options: Any) -> None:
        with pytest.raises(DaybreakError, match="may not"):
            do(pool.client, sql, team="namer", **options)

    name(namer, "catalog:pay.t")
    refuses("FROM rates", output=output)
    refuses("FROM rates VERSION AS OF 'main'", output=output)
    refuses("CREATE TABLE namer.copy AS FROM rates")
    refuses("CREATE TABLE namer.copy AS FROM rates VERSION AS OF 'main'")
    pool.command("team", "grant", "namer", "--read", pay)
    refuses("DELETE FROM rates")
    # The rest of the job has the operator's rights.
    do(pool.client, "FROM rates VERSION AS OF 'main'", team="namer", output=output)
    assert output.read_text() == "s\npay\n"
    name(namer, str(plain_files(pay)))
    pool.command("team", "revoke", "namer", "--read", pay)
    refuses("CREATE TABLE namer.copy AS FROM rates")
    assert "grants" not in pool.command("table", "list", "--team", "namer", "--json")
    name(pool.client, "catalog:pay.t")
    assert run(pool.client, "FROM rates", team="namer") == [("pay",)]


def test_a_revoked_read_fails_the_jobs_that_have_pinned_files_there(pool: Cluster) -> None:
    (reader, own), lent = owner(pool, "reader"), schema(pool, "lent")
    pool.command("team", "grant", "reader", "--read", lent)
    (own / "to_lent").symlink_to(plain_files(lent))
    (lent / "to_own").symlink_to(plain_files(own))
    pool.hold_work()
    try:
        jobs = [
            reader.submit("FROM t", tables={"t": path}, output="rows:")
            for path in ("catalog:lent.t", str(own / "to_lent"), "catalog:reader.t", str(lent / "to_own"))
        ]
        pool.command("team", "revoke", "reader", "--read", lent)
    finally:
        pool.release_work()
    assert [reader.wait(job.id).state for job in jobs] == [State.FAILED] * 2 + [State.SUCCEEDED] * 2


def test_a_revocation_reaches_an_operators_jobs_on_a_table_that_the_team_has_named(pool: Cluster) -> None:
    client, own = owner(pool, "loser")
    client._leader.send("PUT", "/v1/teams/loser/tables/rates", {"path": "catalog:loser.t"})

    def submit(sql: str, **options: Any) -> str:
        return pool.client.submit(sql, team="loser", dialect="spark", **options).id

    pool.hold_work()
    try:
        spared = submit("INSERT INTO loser.t VALUES ('by its own name')")
        scripts = [submit("INSERT INTO rates VALUES ('new')"), submit("CREATE TABLE loser.copy AS FROM rates")]
        queries = [submit("FROM rates", output=pool.folder / f"loser{n}.csv", after=[spared][:n]) for n in (0, 1)]
        until(lambda: all(pool.client.status(job).state is State.RUNNING for job in scripts))
        pool.command("team", "revoke", "loser", "--read", own, "--write", own)
    finally:
        pool.release_work()
    assert {pool.client.wait(job).state for job in scripts + queries} == {State.FAILED}
    pool.client.wait(spared).check()


def test_an_operators_change_of_a_named_table_ends_with_the_teams_grant_to_read(pool: Cluster) -> None:
    client, own = owner(pool, "blind")
    client._leader.send("PUT", "/v1/teams/blind/tables/rates", {"path": "catalog:blind.t"})
    changes = (
        "UPDATE rates SET s = s || 'x'",
        "DELETE FROM rates WHERE length(s) > 1",
        "MERGE INTO rates USING range(1) ON id < length(s) WHEN MATCHED THEN DELETE",
    )
    pool.hold_work()
    try:
        jobs = [pool.client.submit(sql, team="blind", dialect="spark").id for sql in changes]
        until(lambda: all(pool.client.status(job).state is State.RUNNING for job in jobs))
        pool.command("team", "revoke", "blind", "--read", own)
    finally:
        pool.release_work()
    assert [pool.client.wait(job).error_code for job in jobs] == ["ACCESS_DENIED"] * 3


def test_no_property_puts_metadata_outside_the_grant(pool: Cluster) -> None:
    client, own = owner(pool, "placer")
    elsewhere = f"TBLPROPERTIES ('write.metadata.path' = '{own.parent}/other')"
    do(client, "CREATE VIEW placer.v AS SELECT 1 AS n")
    for sql in (
        f"CREATE TABLE placer.u (n INT) {elsewhere}",
        f"CREATE OR REPLACE TABLE placer.t (n INT) {elsewhere}",
        f"CREATE OR REPLACE TABLE placer.t {elsewhere} AS SELECT 1 AS n",
        f"ALTER TABLE placer.t SET {elsewhere}",
        f"CREATE VIEW placer.w {elsewhere} AS SELECT 1 AS n",
        f"CREATE OR REPLACE VIEW placer.v {elsewhere} AS SELECT 1 AS n",
        f"ALTER VIEW placer.v SET {elsewhere}",
    ):
        with pytest.raises(DaybreakError, match="may not write|write.metadata.path"):
            do(client, sql)
    do(client, f"ALTER TABLE placer.t SET TBLPROPERTIES ('write.metadata.path' = '{own}/t/metadata')")


def test_a_schema_without_a_folder_is_described_only_to_its_users(pool: Cluster) -> None:
    (client, _), _ = owner(pool, "curious"), schema(pool, "closed")
    assert ("Comment", "of curious") in run(client, "DESCRIBE SCHEMA EXTENDED curious")
    assert run(client, "DESCRIBE SCHEMA EXTENDED closed") == [("Namespace Name", "closed")]


def test_a_views_columns_show_none_of_its_text_to_a_writer(pool: Cluster) -> None:
    writer = team(pool, "writer", "--write", schema(pool, "salted"))
    do(pool.client, "CREATE VIEW salted.v AS SELECT sha2('pepper' || s, 256), 'pepper' FROM salted.t")
    for sql in "DESCRIBE EXTENDED salted.v", "SHOW COLUMNS IN salted.v", "SHOW TABLE EXTENDED IN salted LIKE '*'":
        assert "pepper" in json.dumps(run(pool.client, sql))
        assert "pepper" not in json.dumps(run(writer, sql))


def test_a_location_is_free_only_once_its_table_is_dropped(pool: Cluster) -> None:
    client, own = owner(pool, "sited")
    for rest in f"(n INT) LOCATION '{own}/t'", f"LOCATION '{own}/t' AS SELECT 1 AS n":
        with pytest.raises(DaybreakError, match="another table"):
            do(client, f"CREATE TABLE sited.u {rest}")
    do(client, f"DROP TABLE sited.t; CREATE TABLE sited.u LOCATION '{own}/t' AS SELECT 1 AS n")
    do(client, f"CREATE OR REPLACE TABLE sited.u LOCATION '{own}/t' AS SELECT 2 AS n")
    with pytest.raises(DaybreakError, match="another table"):
        do(client, f"CREATE TABLE sited.w (n INT) LOCATION '{own}/t'")


def test_scripts_with_large_sessions_take_turns_at_the_heap(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("DAYBREAK_COORDINATOR_OPTS", "-Xmx384m")
    small = Cluster(tmp_path)
    small.command("up", "--dir", small.file.parent, "--coordinators", 1, "--workers", 1, "--memory", "512m")
    text = "".join(f"DECLARE v{n} = repeat('x', 999990) || '€';" for n in range(8)) + "FROM range(2);" * 2
    try:
        small.hold_work()
        first = small.client.submit("FROM range(2)", dialect="spark")
        jobs = [small.client.submit(text, dialect="spark", after=[first.id]) for _ in range(48)]
        small.release_work()
        assert all(small.client.wait(job.id, timeout_s=120).state is State.SUCCEEDED for job in jobs)
    finally:
        small.command("down", "--dir", small.file.parent)
