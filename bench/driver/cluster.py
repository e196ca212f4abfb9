"""One machine's part in one cluster, from the start of its nodes through each of a turn's runs."""

import functools
import os
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from . import records, store, tables
from .cgroups import Caps
from .engine import START_TIMEOUT_S, Engine, Outcome
from .faults import Saboteur, planned
from .meter import Meter, used_disk_bytes
from .nights import Night
from .node import Node
from .pool import Failure, Json, Role, size_in_bytes
from .router import Router
from .signals import Signals
from .strikes import Action, Target, ideal_s
from .timeline import Timeline
from .timetable import Run, worker_name
from .writes import Writes, has_scripts

CHECK_TIMEOUT_S = 1800
WATCH_EVERY_S = 0.3
READY_EVERY_S = 3


class Tally:
    """On the client: keeps a turn's pools in step, and notes their runs."""

    def __init__(self, history: records.History, pools: int, signals: Signals) -> None:
        self.history, self.pools, self.signals = history, pools, signals
        self.changed = threading.Condition()
        self.arrived: dict[str, list[Json]] = {}
        self.all_right = True

    def meet(self, point: str, figures: Json) -> list[Json]:
        """Returns each pool's figures, once all have come to this point."""
        with self.changed:
            arrived = self.arrived.setdefault(point, [])
            arrived.append(figures)
            self.changed.notify_all()
            while not self.changed.wait_for(lambda: len(arrived) == self.pools, 1):
                self.signals.check()
            return arrived

    def note(self, point: str, record: Json) -> None:
        parts = self.meet(point, record)
        if parts[0] is record:
            whole = records.combined(parts) if "part" in record else record
            self.history.add(whole)
            print(records.line(whole), flush=True)
            self.all_right &= not whole["problems"]
        self.meet(f"{point}/noted", {})


class Cluster:
    def __init__(
        self, engine: Engine, signals: Signals, servers: list[Node], router: Router | None, tally: Tally
    ) -> None:
        self.engine, self.machine, self.pool, self.turn = engine, engine.machine, engine.pool, engine.turn
        self.signals, self.servers, self.router, self.tally = signals, servers, router, tally
        self.is_spare = self.machine.host in self.turn.spare_workers(self.pool)

    def take_turn(self) -> None:
        name = self.engine.turn_name
        with ExitStack() as stack:
            try:
                self.start(stack)
                play = self.lead if self.machine.role == Role.CLIENT else self.follow
                for number, run in enumerate(self.turn.runs, 1):
                    if not play(run, f"{name}-{number}"):
                        break
                # No node may end while another could still be asked to start it, or be metered.
                self.signals.meet(f"{name}/over", self.machine, START_TIMEOUT_S)
            except BaseException as error:
                self.signals.fail(self.machine.host, error)
                raise

    def start(self, stack: ExitStack) -> None:
        shutil.rmtree(self.machine.node_folder, ignore_errors=True)
        self.empty_disk_bytes = used_disk_bytes(self.machine)
        self.nodes, self.caps = self.engine.nodes(), list[Caps]()
        for number, node in enumerate(self.nodes):
            self.caps.append(caps := self.caps_of(number))
            stack.callback(caps.close)
            node.command = caps.around(self.on_own_cores(number, node.command))
            stack.callback(node.wipe)
            if not self.is_spare:
                node.start()

    def on_own_cores(self, number: int, command: list[str]) -> list[str]:
        """Workers that share a machine divide its cores, if it has one for each."""
        cores = sorted(os.sched_getaffinity(0))
        if not 1 < len(self.nodes) <= len(cores):
            return command
        return ["taskset", "-c", ",".join(map(str, cores[number :: len(self.nodes)])), *command]

    def caps_of(self, number: int) -> Caps:
        is_worker = self.machine.role == Role.WORKER
        settings, memory_bytes = self.turn.settings if is_worker else {}, None
        if "cache" in settings:
            given = size_in_bytes(self.turn.memory(self.pool))
            memory_bytes = given + self.engine.overhead_bytes + size_in_bytes(settings["cache"])
        may_crawl = is_worker and any(fault.action == Action.CRAWL for run in self.turn.runs for fault in run.faults)
        return Caps(self.machine.folder, str(number), memory_bytes, settings, may_crawl)

    def check(self) -> None:
        self.signals.check()
        for node in self.nodes + self.servers:
            node.check()

    def meter(self) -> Meter:
        return Meter(self.machine, self.nodes + self.servers, self.router, self.empty_disk_bytes)

    def follow(self, run: Run, run_name: str) -> bool:
        """One run, on any machine but the client. Returns whether the cluster can take another."""
        host, signals = self.machine.host, self.signals
        if self.is_spare and run.is_hostile:
            self.nodes[0].start()
        while signals.poll(f"{run_name}/ready", READY_EVERY_S) is None:
            self.check()
        meter = self.meter()
        saboteurs = [
            Saboteur(self.engine, worker_name(host, number), node, self.caps[number], signals, run_name)
            for number, node in enumerate(self.nodes)
        ]
        # A store is struck but never mended, which would wipe it.
        stores = self.servers if self.machine.role == Role.STORE else []
        strikers = saboteurs + [Saboteur(self.engine, host, s, self.caps_of(0), signals, run_name) for s in stores]
        with ThreadPoolExecutor(len(strikers) or 1) as threads:
            list(threads.map(lambda saboteur: saboteur.strike(run), strikers))
        signals.wait(f"{run_name}/ended", every_s=WATCH_EVERY_S)
        report: Json = {"meter": meter.stop(), "faults": [fault for each in strikers for fault in each.struck]}
        report["deaths"] = [death for saboteur in saboteurs for death in saboteur.mend()]
        if self.is_spare:
            self.nodes[0].wipe()
        # Checking outputs must not slow the pools that are still at work.
        cut_short = signals.wait(f"{run_name}/all-ended")["cut_short"]
        if self.machine.role == Role.STORE:
            report |= store.Store(self.machine).examine(run.workload.partition("+")[0], self.turn.output_format)
        signals.put(f"{run_name}/report/{host}", report)
        return not cut_short

    def lead(self, run: Run, run_name: str) -> bool:
        """One run, on the client."""
        turn, signals, point = self.turn, self.signals, run_name.rpartition("-")[2]
        night = Night(self.pool, run.workload)
        paced_by = pace_setter(night, run)
        clean_s = self.tally.history.clean_s(turn.label, paced_by) if paced_by else 0
        jobs = night.arrange(clean_s)

        @functools.cache
        def began() -> None:
            signals.put(f"{run_name}/began", {"time": time.time(), "clean_s": clean_s})

        writes = Writes(jobs, run_name) if has_scripts(jobs) else None
        for preparation in writes.preparations() if writes else []:
            if failures := self.run_untimed(night, preparation, f"{run_name}-before"):
                raise Failure(f"The tables were not prepared: {next(iter(failures.items()))}")
        self.engine.prepare(night, writes.timed() if writes else jobs, run_name, self.check)
        self.tally.meet(f"{point}/ready", {})
        signals.put(f"{run_name}/ready")
        meter = self.meter()
        time.sleep(signals.lag_s)
        outcome = self.engine.run(began, self.check)
        signals.put(f"{run_name}/ended")
        reports = {self.machine.host: {"meter": meter.stop(), "faults": [], "deaths": []}}
        cut_short = any(each["cut_short"] for each in self.tally.meet(f"{point}/ended", vars(outcome)))
        if writes and not cut_short:
            outcome.failures = self.run_untimed(night, writes.read_back(), f"{run_name}-after") | outcome.failures
        signals.put(f"{run_name}/all-ended", {"cut_short": cut_short})
        reports |= signals.gather(f"{run_name}/report", self.pool.hosts[1:], CHECK_TIMEOUT_S)
        record: Json = {"run": run_name, "engine": turn.label, "workload": run.workload, "scenario": run.scenario}
        record |= {"part": self.pool.part} if self.pool.part else {}
        record |= self.plan_of(run, clean_s, outcome)
        self.tally.note(point, self.judged(record, night, jobs, outcome, reports))
        return not cut_short

    def run_untimed(self, night: Night, jobs: list[Json], name: str) -> dict[str, str]:
        """Returns the failures."""
        self.engine.prepare(night, jobs, name, self.check)
        return self.engine.run(lambda: None, self.check).failures

    def plan_of(self, run: Run, clean_s: float, outcome: Outcome) -> Json:
        """How many faults the run was to have, and what they need have cost. Repeated ones count until it ended."""
        workers, strikes = len(self.turn.workers(self.pool)), planned(self.engine, run, clean_s)
        repeats = any(fault.every for fault in run.faults)
        due = [strike for strike in strikes if not repeats or strike.at_s < outcome.makespan_s]
        victims = sum(len(self.pool.coordinators) if each.target == Target.COORDINATORS else 1 for each in due)
        figures: Json = {"worker_count": workers, "faults_planned": victims}
        if strikes and (clean := self.tally.history.last_clean(self.turn.label, run.workload)):
            figures["ideal_s"] = ideal_s(strikes, workers, clean["makespan_s"])
        return figures

    def judged(self, record: Json, night: Night, jobs: list[Json], outcome: Outcome, reports: dict[str, Json]) -> Json:
        problems = [death for report in reports.values() for death in report["deaths"]]
        problems += [f"{job} failed: {reason}" for job, reason in outcome.failures.items()]
        findings = [reports[host] for host in self.pool.stores]
        problems += store.problems(jobs, night.parts, findings)
        faults = [fault for report in reports.values() for fault in report["faults"]]
        record |= {"recipe": night.parts[0]["recipe"], "problems": problems, "faults": faults}
        # A repeated fault may fall between the last commit and the signal of the run's end.
        record["faults_planned"] = max(record["faults_planned"], len(faults))
        meters = {host: report["meter"] for host, report in reports.items()}
        timelines = {host: meter.pop("timeline") for host, meter in meters.items()}
        record |= records.figures(self.pool, outcome, meters, timelines)
        Timeline.of(self.pool, record, outcome, timelines).write(self.machine.logs)
        if "silences" in outcome.details:
            struck = {fault["host"] for fault in faults}
            record["false_silences"] = sum(host not in struck for host in outcome.details["silences"])
        if "file_sizes" in findings[0]:
            record["details"] |= tables.figures(findings)
        if night.is_apart:
            record["details"] |= records.by_store(jobs, outcome.job_s)
        small = self.tally.history.last_clean(record["engine"], f"{night.without_drill}+small")
        if night.drill == "trickle" and small and not problems:
            record["details"] |= records.slowdowns(jobs, outcome.job_s, small["job_s"])
        if night.drill == "hostile" and (clean := self.tally.history.last_clean(record["engine"], night.without_drill)):
            record["details"] |= records.against(clean, outcome)
        return record


def pace_setter(night: Night, run: Run) -> str | None:
    """The workload whose clean makespan gives this run's times, if any does."""
    if night.needs_clean_s:
        return night.without_drill
    return run.workload if any(fault.needs_clean_s for fault in run.faults) else None
