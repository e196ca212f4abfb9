"""One machine's part in a step. Every machine runs this at once, with the same timetable, and acts on its role."""

import functools
import shutil
import time
from contextlib import ExitStack
from pathlib import Path

from . import records, store, tables
from .cgroups import Caps
from .daybreak_engine import Daybreak, LoopbackDaybreak
from .engine import START_TIMEOUT_S, Engine, Outcome
from .faults import Saboteur
from .meter import Meter, used_disk_bytes
from .nights import Night
from .node import Node
from .pool import TOOL, Failure, Json, Layout, Machine, Port, Role, size_in_bytes
from .router import Router
from .signals import POLL_S, Signals
from .spark_engine import Spark
from .timetable import Run, Target, Turn

CHECK_TIMEOUT_S = 1800
WATCH_EVERY_S = 0.3


class Step:
    def __init__(self, machine: Machine, name: str, turns: list[Turn], installations: dict[str, Path]) -> None:
        self.machine, self.pool, self.name, self.turns = machine, machine.pool, name, turns
        self.installations, self.signals = installations, Signals(machine.pool, name)
        self.history = records.History(machine.folder / "runs.jsonl")
        self.is_client = machine.role == Role.CLIENT
        self.servers: list[Node] = []
        self.all_right = True

    def take(self) -> bool:
        """Whether every answer was right, which only the client knows."""
        marker = self.machine.folder / "steps" / self.name
        if marker.exists():
            raise Failure(f"There has been a step {self.name} on this pool. Give this one another name.")
        marker.mkdir(parents=True)
        with ExitStack() as stack:
            if self.machine.role in (Role.CLIENT, Role.STORE):
                self.servers.append(stack.enter_context(store.serving(self.machine)))
            try:
                self.start_serving(stack)
                self.meet("started")
                if self.is_client:
                    self.check_timetable()
                for number, turn in enumerate(self.turns, 1):
                    self.take_turn(turn, f"{self.name}-{number}")
                self.leave()
            except BaseException as error:
                self.signals.fail(self.machine.host, str(error) if isinstance(error, Failure) else repr(error))
                if self.is_client:
                    time.sleep(10 * WATCH_EVERY_S + 1)
                raise
        return self.all_right

    def start_serving(self, stack: ExitStack) -> None:
        pool = self.pool
        self.router = None if pool.layout == Layout.LOOPBACK else Router(pool)
        if self.machine.role == Role.STORE:
            store.Store(self.machine).delete(store.OUTPUTS)
            if pool.store_latency_ms:
                command = [TOOL, "bench", "slow-store", "--port", pool.port(Port.SLOW_STORE)]
                command += ["--store-port", pool.port(Port.STORE), "--delay-ms", pool.store_latency_ms]
                relay = Node(command, store.environment(pool), self.machine.folder, self.machine.logs / "relay.log")
                relay.start()
                stack.callback(relay.kill)

    def meet(self, point: str) -> None:
        """Returns when every machine has come to this point."""
        if self.is_client:
            self.signals.put(f"{point}/asked")
            self.signals.gather(point, self.pool.hosts[1:], START_TIMEOUT_S)
            self.signals.put(f"{point}/all")
        else:
            self.signals.wait(f"{point}/asked")
            self.signals.put(f"{point}/{self.machine.host}")
            self.signals.wait(f"{point}/all")

    def leave(self) -> None:
        """The client's store must outlast every other machine's last look at it."""
        if self.is_client:
            self.signals.gather("left", self.pool.hosts[1:], START_TIMEOUT_S)
        else:
            self.signals.put(f"left/{self.machine.host}")

    def check_timetable(self) -> None:
        """Finds at once the mistakes that would otherwise end the step half-way."""
        cleans = set()
        for turn in self.turns:
            is_spark = isinstance(self.engine(turn, ""), Spark)
            if turn.output_format == "csv" and len(self.pool.stores) > 1:
                raise Failure("CSV outputs can be checked only on a pool with one store.")
            can_be_hostile = not is_spark and self.pool.layout != Layout.LOOPBACK
            if not can_be_hostile and ("spare" in turn.settings or any(run.is_hostile for run in turn.runs)):
                raise Failure("Spare workers and the hostile drill need Daybreak, on a pool that is not on loopback.")
            for run in turn.runs:
                night = Night(self.pool, run.workload)
                if is_spark and any(fault.target != Target.WORKER for fault in run.faults):
                    raise Failure(f"Spark has no coordinators for {run.scenario} to strike.")
                if (paced_by := pace_setter(night, run)) and (turn.label, paced_by) not in cleans:
                    self.clean_s(turn, paced_by)
                if run.scenario == "clean":
                    cleans.add((turn.label, run.workload))

    def clean_s(self, turn: Turn, workload: str) -> float:
        if not (clean := self.history.last_clean(turn.label, workload)):
            raise Failure(f"No clean run of {workload} on '{turn.label}' came first. Add one, or give times in s.")
        return float(clean["makespan_s"])

    def engine(self, turn: Turn, turn_name: str) -> Engine:
        installation = self.installations.get(turn.engine, Path(turn.engine)).absolute()
        if (installation / "jars").is_dir():
            return Spark(installation, self.machine, turn, turn_name)
        if not installation.is_file():
            raise Failure(
                f"{installation} is neither a `daybreak` command nor a folder with Spark's jars/. See --engine."
            )
        kind = LoopbackDaybreak if self.pool.layout == Layout.LOOPBACK else Daybreak
        return kind(installation, self.machine, turn, turn_name)

    def take_turn(self, turn: Turn, turn_name: str) -> None:
        engine = self.engine(turn, turn_name)
        shutil.rmtree(self.machine.node_folder, ignore_errors=True)
        self.empty_disk_bytes = used_disk_bytes(self.machine)
        with ExitStack() as stack:
            nodes = engine.nodes()
            if self.machine.role == Role.WORKER:
                nodes[0].command = self.caps(engine, stack).around(nodes[0].command)
            for node in nodes:
                stack.callback(node.wipe)
                if not self.is_spare(turn):
                    node.start()
            for number, run in enumerate(turn.runs, 1):
                play = self.lead if self.is_client else self.follow
                if not play(engine, nodes, run, f"{turn_name}-{number}"):
                    break
            # No node may end while another could still be asked to start it, or be metered.
            self.meet(f"{turn_name}/over")
        self.meet(f"{turn_name}/stopped")

    def is_spare(self, turn: Turn) -> bool:
        return self.machine.host in turn.spare_workers(self.pool)

    def caps(self, engine: Engine, stack: ExitStack) -> Caps:
        settings, memory_bytes = engine.turn.settings, None
        if "cache" in settings:
            given = size_in_bytes(engine.turn.memory(self.pool))
            memory_bytes = given + engine.overhead_bytes + size_in_bytes(settings["cache"])
        if self.pool.layout == Layout.LOOPBACK and settings.keys() & {"cache", "disk-rate", "disk-iops"}:
            raise Failure("Workers on loopback cannot be capped. Use `bench/drive local`.")
        caps = Caps(self.machine.folder, memory_bytes, settings)
        stack.callback(caps.close)
        return caps

    def follow(self, engine: Engine, nodes: list[Node], run: Run, run_name: str) -> bool:
        """One run, on any machine but the client. Returns whether the cluster can take another."""
        host, signals = self.machine.host, self.signals
        if self.is_spare(engine.turn) and run.is_hostile:
            nodes[0].start()
        while signals.poll(f"{run_name}/ready", 1) is None:
            for node in nodes + self.servers:
                node.check()
        meter = Meter(self.machine, nodes + self.servers, self.router, self.empty_disk_bytes)
        saboteur = Saboteur(engine, nodes[0], signals, run_name) if nodes else None
        if saboteur:
            saboteur.strike(run)
        ended = signals.wait(f"{run_name}/ended", every_s=WATCH_EVERY_S)
        report = {"meter": meter.stop(), "faults": saboteur.struck if saboteur else [], "deaths": []}
        try:
            for node in nodes:
                node.check()
        except Failure as death:
            report["deaths"] = [f"{host}: {death}"]
            nodes[0].wipe()
            nodes[0].start()
        if saboteur:
            saboteur.mend()
        if self.is_spare(engine.turn):
            nodes[0].wipe()
        if self.machine.role == Role.STORE:
            report |= store.Store(self.machine).examine(run.workload.partition("+")[0], engine.turn.output_format)
        signals.put(f"{run_name}/report/{host}", report)
        return not ended["cut_short"]

    def lead(self, engine: Engine, nodes: list[Node], run: Run, run_name: str) -> bool:
        """One run, on the client."""
        turn, signals = engine.turn, self.signals
        night = Night(self.pool, run.workload)
        paced_by = pace_setter(night, run)
        clean_s = self.clean_s(turn, paced_by) if paced_by else 0
        jobs = night.arrange(clean_s)

        def check() -> None:
            signals.check()
            for node in nodes + self.servers:
                node.check()

        @functools.cache
        def began() -> None:
            signals.put(f"{run_name}/began", {"time": time.time(), "clean_s": clean_s})

        engine.prepare(night, jobs, run_name, check)
        signals.put(f"{run_name}/ready")
        meter = Meter(self.machine, nodes + self.servers, self.router, self.empty_disk_bytes)
        time.sleep(2 * POLL_S)
        outcome = engine.run(began, check)
        signals.put(f"{run_name}/ended", {"cut_short": outcome.cut_short})
        reports = {self.machine.host: {"meter": meter.stop(), "faults": [], "deaths": []}}
        reports |= signals.gather(f"{run_name}/report", self.pool.hosts[1:], CHECK_TIMEOUT_S)
        record = {"run": run_name, "engine": turn.label, "workload": run.workload, "scenario": run.scenario}
        victims = [len(self.pool.coordinators) if fault.target == Target.COORDINATORS else 1 for fault in run.faults]
        self.note(record | {"faults_planned": sum(victims)}, night, jobs, outcome, reports)
        return not outcome.cut_short

    def note(self, record: Json, night: Night, jobs: list[Json], outcome: Outcome, reports: dict[str, Json]) -> None:
        problems = [death for report in reports.values() for death in report["deaths"]]
        problems += [f"{job} failed: {reason}" for job, reason in outcome.failures.items()]
        findings = [reports[host] for host in self.pool.stores]
        problems += store.problems(jobs, night.parts, findings)
        faults = [fault | {"host": host} for host, report in reports.items() for fault in report["faults"]]
        record |= {"recipe": night.parts[0]["recipe"], "problems": problems, "faults": faults}
        record |= records.figures(self.pool, outcome, {host: report["meter"] for host, report in reports.items()})
        if "silences" in outcome.details:
            struck = {fault["host"] for fault in faults}
            record["false_silences"] = sum(host not in struck for host in outcome.details["silences"])
        if "file_sizes" in findings[0]:
            record["details"] |= tables.figures(findings)
        small = self.history.last_clean(record["engine"], f"{night.without_drill}+small")
        if night.drill == "trickle" and small and not problems:
            record["details"] |= records.slowdowns(jobs, outcome.job_s, small["job_s"])
        if night.drill == "hostile" and (clean := self.history.last_clean(record["engine"], night.without_drill)):
            record["details"] |= records.against(clean, outcome)
        self.history.add(record)
        print(records.line(record), flush=True)
        self.all_right &= not problems


def pace_setter(night: Night, run: Run) -> str | None:
    """The workload whose clean makespan gives this run's times, if any does."""
    if night.needs_clean_s:
        return night.without_drill
    return run.workload if any(fault.is_share for fault in run.faults) else None
