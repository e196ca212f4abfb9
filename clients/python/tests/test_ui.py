"""Headless Chromium on one pool under TLS. Each test leaves the pool whole, and asks only about its own jobs."""

import json
import re
import time
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from typing import Any

import pytest
from browsing import DESK, PHONE, Tab, chromium
from conftest import PATIENCE_S, until
from selenium.webdriver import Keys
from selenium.webdriver.common.by import By
from tls_pool import SLOTS, WORKERS, TlsPool

MARKUP = "<img src=x onerror=alert(1)>"
QUICK = "SELECT * FROM sales"
BROKEN = f"SELECT CAST(city || '{MARKUP}' AS INTEGER) AS n FROM sales"
ENDLESS = "SELECT sum(a.k * b.k % (c.k + d.k + e.k)) AS n FROM numbers a, numbers b, numbers c, numbers d, numbers e"
UNDERESTIMATED = (
    "SELECT sum(levenshtein(repeat('a', 7000 + a.k), repeat('b', 7000 + b.k))) AS n FROM numbers a, numbers b"
)
GREEN, AMBER, RED = "succeeded", "late", "failed"


class Night:
    """One test's jobs, and the night page for them alone."""

    def __init__(self, pool: TlsPool) -> None:
        self.pool = pool
        self.client = pool.client
        self.since = pool.api("/v1/pool")["now"]
        self.page = f"#/?since={self.since}"

    def submit(self, name: str, sql: str = QUICK, **options: Any) -> str:
        tables = {"sales": self.pool.sales, "numbers": self.pool.folder / "numbers.csv"}
        output = self.pool.folder / "out" / f"{uuid.uuid4()}.csv"
        return self.client.submit(sql, tables=tables, output=output, name=name, **options).id

    def run(self, name: str, sql: str = QUICK, **options: Any) -> str:
        return self.client.wait(self.submit(name, sql, **options)).id

    def job(self, job_id: str) -> Any:
        return self.pool.api(f"/v1/jobs/{job_id}")

    def agrees_with(self, tab: Tab) -> Any:
        """The command line's outlook, which must say what the page does."""
        outlook = json.loads(self.pool.command("status", "--since", self.since, "--json"))
        tab.sees(outlook["summary"], within="main h1")
        return outlook

    def watch_until_missed(self, tab: Tab) -> list[Any]:
        """What the API and the command line say, asked without a pause until the page shows a missed deadline."""

        def ask(outlook: Callable[[], Any]) -> list[Any]:
            said = [outlook()]
            give_up = time.monotonic() + PATIENCE_S
            while not said[-1]["totals"]["missed"]:
                assert time.monotonic() < give_up, f"no deadline was missed: {said[-1]}"
                said.append(outlook())
            return said

        sources = [
            lambda: self.pool.api(f"/v1/outlook?since={self.since}"),
            lambda: json.loads(self.pool.command("status", "--since", self.since, "--json")),
        ]
        with ThreadPoolExecutor() as threads:
            said = [outlook for answers in threads.map(ask, sources) for outlook in answers]
        assert tab.verdict("Missed the deadline: 1 job.") == RED
        return said

    def cancel_all(self) -> None:
        while unfinished := [job for state in ("waiting", "running") for job in self.listed(state)]:
            for job in unfinished:
                self.client.cancel(job["id"])

    def listed(self, state: str) -> Any:
        return self.pool.api(f"/v1/jobs?state={state}")["jobs"]


@pytest.fixture(scope="module")
def pool(tmp_path_factory: pytest.TempPathFactory) -> Iterator[TlsPool]:
    pool = TlsPool(tmp_path_factory.mktemp("pool"))
    (pool.folder / "numbers.csv").write_text("k\n" + "".join(f"{k}\n" for k in range(1, 301)))
    yield pool
    pool.kill(*pool.processes)


@pytest.fixture(scope="module")
def browser(pool: TlsPool) -> Iterator[Tab]:
    with chromium(pool.folder / "profile", trusted=pool.file.with_name("node.pem")) as chrome:
        yield Tab(chrome)


@pytest.fixture
def night(pool: TlsPool) -> Iterator[Night]:
    pool.start()
    night = Night(pool)
    yield night
    night.cancel_all()


@pytest.fixture
def tab(browser: Tab, night: Night) -> Tab:
    """The night page, as the leader serves it to an operator."""
    browser.resize(DESK)
    browser.log_in(night.pool.url(night.pool.leader()), night.pool.description["token"])
    browser.open(night.page)
    return browser


def soon(**span: float) -> datetime:
    return datetime.now(UTC) + timedelta(**span)


def seconds(text: str) -> float:
    number, unit = text.split()
    return float(number) * {"ms": 0.001, "s": 1, "min": 60}[unit]


def used(job: Any) -> float:
    return float(sum(job["slot_s"].values()))


def test_a_chain_is_forecast_from_its_last_runs_or_is_said_not_to_be(night: Night, tab: Tab) -> None:
    assert tab.verdict("No job is running. No deadline is missed.") == GREEN
    first = night.submit("extract", ENDLESS)
    second = night.submit("clean", after=[first])
    third = night.submit("publish", after=[second], deadline=soon(days=3650))
    assert tab.verdict("Cannot be forecast: 3 jobs.", "Unfinished: 3 jobs.") == AMBER
    assert "Expected end" not in tab.text("main h1")
    assert night.pool.api("/v1/pool")["forecast"] is None
    assert re.search(r"deadline .*, unknown\nforecast +none yet", night.pool.command("status", third))

    night.run("clean")
    night.run("publish")
    # The first has yet to end a task, so nothing says that it will meet the deadline that it was lent.
    assert night.job(third)["deadline_state"] == "unknown"
    night.client.cancel(third)
    third = night.submit("publish", after=[second])
    tab.sees("Expected end", within="main h1")
    ends = [job["forecast"] for job in night.pool.api("/v1/watch", "POST", {"ids": [first, second, third]})["jobs"]]
    assert datetime.fromisoformat(ends[0]) < datetime.fromisoformat(ends[1]) < datetime.fromisoformat(ends[2])

    night.submit("publish", after=[second], deadline=soon(minutes=5))
    assert tab.verdict("Will be late: 3 jobs.", "Unfinished: 4 jobs.") == AMBER


def test_a_chain_that_will_be_late_is_never_green(night: Night, tab: Tab) -> None:
    for name in ("fetch", "tidy"):
        night.run(name)
    for worker in WORKERS:
        night.pool.api(f"/v1/nodes/{worker}/drain", "PUT", {})
    second = night.submit("tidy", after=[night.submit("fetch")])
    last = night.submit("crunch", UNDERESTIMATED, after=[second], deadline=soon(seconds=18))
    assert tab.verdict("Unfinished: 3 jobs.") != GREEN
    tab.record_verdicts()
    for worker in WORKERS:
        night.pool.api(f"/v1/nodes/{worker}/drain", "DELETE")

    said = night.watch_until_missed(tab)
    until(lambda: used(night.job(last)) > 1)
    assert {outlook["verdict"] for outlook in said} <= {"warning", "failing"}
    assert {colour for colour, _ in tab.verdicts()} <= {AMBER, RED}


def test_a_job_that_will_be_late_stays_late_at_every_moment_of_a_failover(night: Night, tab: Tab) -> None:
    night.submit("slog", UNDERESTIMATED, deadline=soon(seconds=40))
    until(lambda: re.search("Will be late|Missed the deadline", tab.text("main h1")))
    tab.record_verdicts()
    # The leader logs each second how jobs stand, and a later job's end shows that the log has taken that.
    tab.refreshes()
    tab.refreshes()
    night.run("witness")
    leader = night.pool.leader()
    night.pool.kill(leader)

    said = night.watch_until_missed(tab)
    until(lambda: tab.fact("Leader") != leader)
    assert all(outlook["totals"]["at_risk"] + outlook["totals"]["missed"] == 1 for outlook in said)
    assert all(re.search("Will be late|Missed the deadline", text) for _, text in tab.verdicts())
    assert {colour for colour, _ in tab.verdicts()} <= {AMBER, RED}


def test_a_task_counts_while_it_runs(night: Night, tab: Tab) -> None:
    job = night.submit("runaway", UNDERESTIMATED, team="greedy")
    assert tab.verdict("Taking far longer than expected: 1 job.") == AMBER
    assert night.agrees_with(tab)["totals"]["overrunning"] == 1
    until(lambda: any(team["Team"] == "greedy" and seconds(team["Slot time"]) > 5 for team in tab.rows("Teams")))
    now = datetime.fromisoformat(night.pool.api("/v1/pool")["now"])
    assert datetime.fromisoformat(night.job(job)["forecast"]) > now + timedelta(seconds=5)

    tab.follow("runaway")
    assert max(seconds(stage["Longest"]) for stage in tab.rows("Tasks by stage")) > 5
    until(lambda: seconds(tab.fact("Slot time")) > 5)
    tab.sees("has run far longer than expected")
    tab.run("getSelection().selectAllChildren(document.querySelector('td').firstChild)")
    selected = tab.run("return getSelection().toString()")
    tab.refreshes()
    assert tab.run("return getSelection().toString()") == selected != ""

    night.client.cancel(job)
    tab.sees("runaway: cancelled", "stopped")
    assert seconds(tab.fact("Slot time")) > 5
    assert not tab.chrome.find_elements(By.CSS_SELECTOR, "svg .running")


def test_late_jobs_are_counted_and_found_behind_300_others(night: Night, tab: Tab) -> None:
    night.run("Early-Bird", deadline=soon(seconds=-1), team="ads")
    night.client.cancel(night.submit("dropped", ENDLESS, deadline=soon(seconds=-1)))
    night.run("broken", BROKEN, deadline=soon(seconds=-1))
    with ThreadPoolExecutor(16) as threads:
        list(threads.map(lambda n: night.run(f"filler-{n}", "SELECT 1 AS n", team="bulk"), range(300)))
    assert tab.verdict("Failed: 1 job.", "Missed the deadline: 3 jobs.", "No job is running.") == RED
    assert night.agrees_with(tab)["totals"]["succeeded"] == int(tab.fact("Succeeded")) == 301
    states = {job["Job"]: job["State"] for job in tab.rows("Needs attention")}
    assert states == {"Early-Bird": "succeeded, late", "dropped": "cancelled, late", "broken": "failed"}

    tab.follow("Jobs")
    until(lambda: tab.chrome.find_elements(By.NAME, "team"))[0].send_keys("bulk")
    until(lambda: len(tab.chrome.find_elements(By.CSS_SELECTOR, "a[href*='team=bulk&before']")))
    newest = tab.rows("Newest first")
    tab.follow("Older jobs")
    until(lambda: tab.rows("Newest first") != newest)
    assert {job["Team"] for job in tab.rows("Newest first")} == {"bulk"}
    tab.chrome.back()
    until(lambda: tab.rows("Newest first") == newest)
    assert tab.chrome.find_element(By.NAME, "team").get_attribute("value") == "bulk"

    tab.open("#/jobs")
    tab.chrome.find_element(By.NAME, "name").send_keys("y-bir")
    until(lambda: tab.run("return location.hash") == "#/jobs?name=y-bir")
    tab.chrome.refresh()
    assert [job["Job"] for job in tab.rows("Newest first")] == ["Early-Bird"]
    found = json.loads(night.pool.command("jobs", "--name", "y-bir", "--late", "--json"))
    assert [job["name"] for job in found] == ["Early-Bird"]


def test_a_job_says_where_its_time_went_and_what_it_read(night: Night, tab: Tab) -> None:
    for worker in WORKERS:
        night.pool.api(f"/v1/nodes/{worker}/drain", "PUT", {})
    first = night.submit("load")
    sql = "SELECT city, sum(amount) AS total FROM sales WHERE day = $day GROUP BY city"
    second = night.submit("report", sql, after=[first], parameters={"day": "2026-01-02"})
    tab.open(f"#/job/{second}")
    tab.sees(f"Waiting for job {first} (load).")
    until(lambda: seconds(tab.fact("Waiting for other jobs")) > 1)
    for worker in WORKERS:
        night.pool.api(f"/v1/nodes/{worker}/drain", "DELETE")

    tab.sees("report: succeeded")
    assert seconds(tab.fact("Waiting for other jobs")) > 1
    assert {"Table": "sales", "Location": str(night.pool.sales)} in tab.rows("Tables")
    assert tab.rows("Parameters") == [{"Parameter": "$day", "Value": "2026-01-02"}]
    for stage in tab.rows("Tasks by stage"):
        assert stage["State"] == "succeeded"
        assert re.fullmatch(r"(\d+) of \1", stage["Splits"])
    printed = night.pool.command("status", second)
    assert all(text in printed for text in [f"{first} (load): succeeded", "day=2026-01-02", "for other jobs"])
    tab.follow("load")
    tab.sees("load: succeeded")


def test_a_worker_is_drained_and_stopped_without_a_loss(night: Night, tab: Tab) -> None:
    def state() -> str:
        return next(node["State"] for node in tab.rows("Nodes") if node["Node"] == "worker-1")

    tab.follow("Pool")
    tab.confirm("Drain", row="worker-1")
    until(lambda: state() == "drained")
    night.pool.kill("worker-1")
    until(lambda: state() == "stopped")
    assert "down (stopped after a drain)" in night.pool.command("nodes")
    tab.confirm("Undo drain", row="worker-1")
    until(lambda: not night.pool.node("worker-1")["drain_ordered"])
    tab.open(night.page)
    assert tab.verdict("No deadline is missed.") == GREEN
    assert "Lost workers" not in tab.text()


def test_losses_and_figures_outlive_the_leader_that_served_the_page(night: Night, tab: Tab) -> None:
    pool = night.pool
    jobs = [night.submit(f"long-{n}", ENDLESS, team="patient") for n in range(len(WORKERS) * SLOTS)]
    until(lambda: all(pool.node(worker)["tasks_running"] for worker in WORKERS) and used(night.job(jobs[0])) > 2)
    pool.kill("worker-1")
    cost = tab.rows("Lost workers")[0]["What each job lost"]
    assert tab.text("section:not([hidden]) h2") == "Lost workers"
    loss = night.agrees_with(tab)["losses"][0]
    assert sum(job["tasks"] for job in loss["jobs"]) == int(re.findall(r"with (\d+) tasks", loss["text"])[0])
    assert all(f"{job['name']}: " in cost for job in loss["jobs"])
    hurt = max(loss["jobs"], key=lambda job: job["tasks"])
    assert f"{hurt['name']}: {hurt['tasks']} task" in cost
    redone = pool.api(f"/v1/jobs/{hurt['job']}/detail")["profile"]["redone"]
    assert f"{hurt['tasks']} of this job's tasks" in redone[0]["text"]
    until(lambda: tab.fact("Slots in use") == f"{SLOTS} of {SLOTS}")

    def figures() -> list[float]:
        team = next(team for team in pool.api("/v1/pool")["teams"] if team["team"] == "patient")
        return [team["slot_s"], *(used(night.job(job)) for job in jobs)]

    leader = pool.leader()
    before = figures()
    pool.kill(leader)
    until(lambda: tab.fact("Leader") != leader)
    assert all(now >= then for now, then in zip(figures(), before, strict=True))
    assert tab.rows("Lost workers")[0]["What each job lost"] == cost
    tab.photograph("loss")
    tab.follow(hurt["name"])
    assert [row["Cost"] for row in tab.rows("What losses made it redo")] == [redo["text"] for redo in redone]
    tab.photograph("redone")
    tab.follow("Pool")
    assert next(node["State"] for node in tab.rows("Nodes") if node["Node"] == "worker-1") == "down"
    loaded = tab.run("return performance.getEntriesByType('resource').map((entry) => entry.name)")
    assert all(url.startswith("https://") and url.startswith(tuple(pool.description["coordinators"])) for url in loaded)

    pool.kill("worker-2")
    tab.open(night.page)
    assert tab.verdict("No worker is up.", "Cannot be forecast: 4 jobs.") == RED
    night.cancel_all()
    assert tab.verdict("No worker is up. No job is running.") == AMBER
    assert "No deadline is missed" not in tab.text()


def test_a_team_logs_in_by_keyboard_and_sees_what_it_may(night: Night, tab: Tab) -> None:
    other = night.run(MARKUP, BROKEN, team="finance")
    url = night.pool.url(night.pool.leader())
    tab.log_in(url, "wrong")
    tab.sees("unknown, revoked or replaced")
    tab.press("wr“ong" + Keys.ENTER)
    tab.sees("That is not a token")
    tab.press(f"“{night.pool.description['token']}”" + Keys.ENTER)
    tab.open(night.page)
    tab.sees("Failed: 1 job", MARKUP)
    tab.refreshes()
    # The counts' links come first. A refresh must not take the focus from the job's.
    reached: list[str] = []
    while MARKUP not in reached:
        assert len(reached) < 10, reached
        tab.press(Keys.TAB)
        reached.append(tab.chrome.switch_to.active_element.text)
    tab.refreshes()
    tab.press(Keys.ENTER)
    tab.sees("Cause", BROKEN, "Oslo" + MARKUP, "Scan sales")
    assert "failed" in [stage["State"] for stage in tab.rows("Tasks by stage")]
    assert tab.chrome.find_elements(By.CSS_SELECTOR, "svg .failed")
    assert not tab.chrome.find_elements(By.CSS_SELECTOR, "img, svg .running")

    tab.log_in(url, night.pool.api("/v1/tokens", "POST", {"team": "sales"})["secret"])
    tab.open(f"#/job/{other}")
    tab.sees(f"{MARKUP}: failed", "Only team finance and operators can see its SQL")
    assert "Oslo" not in tab.text()
    tab.open(night.page)
    tab.sees("Only team finance and operators can see why.")
    tab.follow("Pool")
    assert not any(node["Action"] for node in tab.rows("Nodes"))


def test_an_ended_jobs_page_asks_for_a_login_once_the_token_is_revoked(night: Night, tab: Tab) -> None:
    job = night.run("done", team="leavers")
    made = night.pool.api("/v1/tokens", "POST", {"team": "leavers"})
    tab.log_in(night.pool.url(night.pool.leader()), made["secret"])
    tab.open(f"#/job/{job}")
    tab.sees("done: succeeded", QUICK)
    night.pool.api(f"/v1/tokens/{made['id']}", "DELETE")
    tab.sees("unknown, revoked or replaced")
    assert QUICK not in tab.text()


@pytest.mark.parametrize("width", [DESK, PHONE])
def test_every_page_fits_the_window_whatever_the_names(night: Night, tab: Tab, width: int) -> None:
    failed = night.run("quarterly_reconciliation_" * 8, BROKEN, deadline=soon(hours=1))
    running = night.submit("sessions", ENDLESS, deadline=soon(minutes=1))
    night.submit("funnel", after=[running], team="growth")
    tab.resize(width)
    tab.sees("funnel", "Failed: 1 job")
    tab.open("#/pool")
    pages = {"night": night.page, "jobs": "#/jobs?late=true", "pool": "#/pool"}
    for name, address in (pages | {"failed": f"#/job/{failed}", "running": f"#/job/{running}"}).items():
        tab.open(address)
        until(lambda: tab.chrome.find_elements(By.TAG_NAME, "td"))
        tab.photograph(name)
        assert tab.run("return document.documentElement.scrollWidth") <= width, name
        outside = """return [...document.querySelectorAll("h1, dd, td, pre")]
            .filter((part) => part.getBoundingClientRect().right > innerWidth).map((part) => part.innerText)"""
        assert tab.run(outside) == [], name
        heights = tab.run(
            "return [...document.querySelectorAll('svg text')].map((t) => t.getBoundingClientRect().height)"
        )
        assert all(height >= 11 for height in heights), name


def seconds_between(night: Night, first: str, second: str) -> float:
    """From one job's expected end to the other's, once both have one."""

    def forecasts() -> list[datetime]:
        ends = [job["forecast"] for job in night.pool.api("/v1/watch", "POST", {"ids": [first, second]})["jobs"]]
        return [datetime.fromisoformat(end) for end in ends] if all(ends) else []

    start, end = until(forecasts)
    return float((end - start).total_seconds())


def script(night: Night, name: str, sql: str, **options: Any) -> str:
    tables = {"sales": night.pool.sales, "numbers": night.pool.folder / "numbers.csv"}
    return night.client.submit(sql, tables=tables, name=name, **options).id


def test_a_scripts_wait_is_shown_and_is_no_part_of_its_next_forecast(night: Night, tab: Tab) -> None:
    sql = f"{QUICK}; {QUICK}"
    for worker in WORKERS:
        night.pool.api(f"/v1/nodes/{worker}/drain", "PUT")
    try:
        first = script(night, "waits", sql)
        until(lambda: night.pool.api(f"/v1/jobs/{first}/detail")["time"]["slot_wait_s"] > 8)
    finally:
        for worker in WORKERS:
            night.pool.api(f"/v1/nodes/{worker}/drain", "DELETE")
    night.client.wait(first)
    tab.open(f"#/job/{first}")
    assert seconds(tab.fact("Waiting for slots")) >= 8
    tab.sees("for a free slot")

    ahead = night.submit("ahead", ENDLESS)
    again = script(night, "waits", sql, after=[ahead])
    assert 0 < seconds_between(night, ahead, again) < seconds(tab.fact("Running")) + 7


def test_a_script_counts_once_and_shows_what_a_loss_cost_it(night: Night, tab: Tab) -> None:
    job = script(night, "long", f"{ENDLESS}; {QUICK}", team="scripted", deadline=soon(seconds=2))
    assert tab.verdict("Missed the deadline: 1 job.", "Unfinished: 1 job.") == RED
    until(lambda: "More would not help 1 late job" in tab.fact("Workers needed"))
    assert [row["Unfinished jobs"] for row in tab.rows("Teams") if row["Team"] == "scripted"] == ["1"]

    until(lambda: used(night.job(job)) > 2)
    busy = until(lambda: [worker for worker in WORKERS if night.pool.node(worker)["tasks_running"]])
    night.pool.kill(busy[0])
    tab.open(f"#/job/{job}")
    assert "of this job's tasks" in tab.rows("What losses made it redo")[0]["Cost"]
    tab.follow("long #1")
    assert tab.fact("Script") == job
    tab.open(f"#/jobs?name={tab.fact('Id')}")
    assert [row["Job"] for row in tab.rows("Newest first")] == ["long #1"]


def test_each_insert_of_a_statement_has_a_link_and_a_state(night: Night, tab: Tab) -> None:
    sql = """CREATE TABLE cities_as_text (city STRING); CREATE TABLE cities_as_numbers (n INT);
        FROM sales INSERT INTO cities_as_text SELECT city INSERT INTO cities_as_numbers SELECT CAST(city AS INT)"""
    job = night.client.wait(script(night, "two", sql, dialect="spark")).id
    tab.open(f"#/job/{job}")
    row = tab.rows("Statements")[-1]
    assert (row["Number"], re.findall(r"\((\w+)\)", row["Job"])) == ("3", ["succeeded", "failed"])
    assert row["SQL"].endswith("…")


def test_a_typo_at_a_prompt_leaves_a_fresh_night_green(night: Night, tab: Tab) -> None:
    typo = night.pool.api("/v1/jobs", "POST", {"sql": "INSERT INTO ops.typo VALUES (1)", "output": "rows:"})
    until(lambda: night.job(typo["id"])["state"] == "failed")
    tab.open("#/job/[exit%202]")
    tab.sees("There is no job")
    tab.follow("Night")
    assert tab.verdict("No deadline is missed.") == GREEN
    assert tab.run("return location.hash") == night.page
