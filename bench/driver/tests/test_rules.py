"""Timetables, forecasts, and the verdict on a run's outputs."""

import itertools
import unittest
from dataclasses import replace

from .. import tails
from ..drills import forecast_figures
from ..efficiency import table
from ..pool import Failure, Json, Layout, Pool, Port
from ..records import combined
from ..store import problems
from ..strikes import Strike, ideal_s, strikes
from ..timetable import parse_turn

POOL = Pool(Layout.SEPARATE, "client", ["store"], ["c1"], ["w1", "w2", "w3", "w4"], 2, "5g", 7000, "secret")


class TimetableTest(unittest.TestCase):
    def strikes(self, turn: str, clean_s: float = 40) -> list[Strike]:
        parsed = parse_turn(turn, POOL)
        return strikes(parsed.runs[-1].faults, len(parsed.workers(POOL)), clean_s, parsed.timeout_s, parsed.seed)

    def test_each_fault_has_a_worker_of_its_own(self) -> None:
        text = "old memory=1g -Da=b night night:wipex2@50%,restart-leader@3s,silence@7.5s"
        turn = parse_turn(text, POOL)
        self.assertEqual((turn.label, turn.runs[0].faults), ("old memory=1g -Da=b", []))
        faults = [(each.action, each.place, each.at_s) for each in self.strikes(text) if each.target == "worker"]
        self.assertEqual(faults, [("silence", 2, 7.5), ("wipe", 0, 20), ("wipe", 1, 20)])

    def test_a_share_of_the_workers_is_lost_evenly(self) -> None:
        lost = self.strikes("old per-machine=2 night:destroyx25%@50%..100%")
        self.assertEqual([(each.place, each.at_s) for each in lost], [(0, 25), (1, 35)])
        self.assertEqual(ideal_s(lost, 8, 40), round(35 + (320 - 200 - 70) / 6, 1))

    def test_steady_loss_strikes_workers_again_but_only_when_they_are_up(self) -> None:
        wipes = self.strikes("old timeout=100 night:crawl@1s,wipe@10s/1s")[1:]
        self.assertEqual([each.at_s for each in wipes], list(range(10, 100)))
        self.assertEqual({each.place for each in wipes}, {1, 2, 3})
        self.assertTrue(all(one.place != other.place for one, other in itertools.pairwise(wipes)))
        self.assertNotEqual(wipes, self.strikes("old timeout=100 seed=2 night:crawl@1s,wipe@10s/1s")[1:])
        self.assertEqual(sorted(each.place for each in self.strikes("old night:destroy@5s/5s")), [0, 1, 2, 3])

    def test_a_grey_fault_lasts_for_its_span(self) -> None:
        ailing = self.strikes("old night:thin=5@25%..50%")
        self.assertEqual([(each.degree, each.at_s, each.until_s) for each in ailing], [(5, 10, 20)])
        self.assertEqual(ideal_s(ailing, 4, 40), 42.5)

    def test_a_slow_store_takes_no_worker_away(self) -> None:
        ailing = self.strikes("old night:slow-store@0s,wipe@10s")
        self.assertEqual([(each.target, each.place) for each in ailing], [("store", 0), ("worker", 0)])
        self.assertEqual(ideal_s(ailing[:1], 4, 40), 40)

    def test_mistakes_are_refused(self) -> None:
        settings = ("old", "old memory=lots n", "old colour=red n", "old pools=1 n", "old split=3 n", "old split=0 n")
        faults = (
            "wipe@5",
            "lost",
            "wipex5@1s",
            "wipe=2@1s",
            "crawl@1s/1s",
            "slow-leader@1s",
            "wipe-store@1s",
            "slow-storex2@1s",
            "wipe@1s/0s",
            "slow=0@1s",
        )
        for turn in (*settings, *(f"old n:{fault}" for fault in faults)):
            with self.subTest(turn), self.assertRaises(Failure):
                parse_turn(turn, POOL)


class ControlTest(unittest.TestCase):
    def test_pools_share_no_worker_store_or_port(self) -> None:
        whole = replace(POOL, stores=[f"s{n}" for n in range(22)], workers=[f"w{n}" for n in range(220)])
        pools = parse_turn("old split=30 n", whole).pools(whole)
        self.assertEqual([(len(pool.workers), len(pool.stores)) for pool in pools], [(30, 3)] * 7)
        self.assertEqual(len({host for pool in pools for host in pool.workers + pool.stores}), 7 * 33)
        self.assertEqual(len({pool.port(Port.RAFT) for pool in pools}), 7)
        self.assertEqual(parse_turn("old split=30 pools=1 n", whole).pools(whole), pools[:1])

    def test_pools_are_divided_among_trios_of_coordinators(self) -> None:
        whole = replace(POOL, stores=["s0", "s1", "s2", "s3"], coordinators=[f"c{n}" for n in range(6)])
        pools = parse_turn("old split=1 n", whole).pools(whole)
        self.assertEqual([pool.coordinators for pool in pools], [["c0", "c1", "c2"], ["c3", "c4", "c5"]] * 2)
        self.assertEqual([pool.state_host for pool in pools], whole.further_state_hosts * 2)
        (large,) = parse_turn("old n", whole).pools(whole)
        self.assertEqual((large.coordinators, large.state_host), (["c0", "c1", "c2"], None))

    def test_efficiency_is_against_the_median_pool(self) -> None:
        def run(engine: str, seconds: float, part: int = 0) -> Json:
            times = {"makespan_s": seconds, "small_job_p95_s": seconds / 4}
            return {"engine": engine, "workload": "n", "scenario": "clean", "problems": [], "part": part} | times

        control = combined([run("new split=2", seconds, part) for part, seconds in enumerate((95, 80, 90))])
        runs = [run("new", 100), control, combined([run("new split=2 pools=1", 70)])]
        self.assertEqual(table(runs).splitlines()[-1], "| new n:clean | 100.0 | 90.0 | 90% | 70.0 | 70% | 1.11 |")


class ForecastTest(unittest.TestCase):
    def test_the_last_one_before_half_way_is_judged(self) -> None:
        def at(second: int | None) -> str | None:
            return None if second is None else f"2026-01-01T00:00:{second:02}Z"

        jobs: list[Json] = [{"submitted_at": at(start), "finished_at": at(end)} for start, end in ((10, 20), (12, 50))]
        told = ((9, None), (17, 30), (29, 46), (31, 50))
        samples = [(0.0, {"now": at(now), "forecast": at(end)}) for now, end in told]
        self.assertEqual(
            forecast_figures(jobs, samples),
            {"forecasts_s": [None, 20, 20, 20, 36, 40, 40, 40, 40], "forecast_error": -0.1},
        )


class TailTest(unittest.TestCase):
    def test_a_late_try_is_put_down_to_the_store_if_that_held_the_stage_up(self) -> None:
        task = {"assigned_s": 90, "started_s": 90, "ended_s": 92, "slot_s": 2}
        task |= {"input_wait_s": 0, "blocked_s": 0, "worker_slowness": 1}
        stage = {"splits_redone": 3, "slot_s": 100, "tail": {"done": [], "last_tasks": [task]}}
        self.assertEqual(tails.cause(stage | {"account": {"store_wait_s": 300}}), tails.STORE)
        self.assertIn("Done again", tails.cause(stage | {"account": {"store_wait_s": 3}}))


class VerdictTest(unittest.TestCase):
    def verdict(self, *stores: list[str]) -> list[str]:
        parts: list[Json] = [{"digests": ["j1.parquet\tk BIGINT\t2\t30"]}, {"digests": ["j1.parquet\tk BIGINT\t3\t12"]}]
        return problems([{"name": "j1r2", "answer": "j1"}], parts, [{"digests": lines} for lines in stores])

    def test_an_output_is_right_if_it_adds_up_to_the_parts(self) -> None:
        self.assertEqual(self.verdict([], ["j1r2.parquet\tk BIGINT\t5\t42"]), [])
        self.assertEqual(self.verdict(["j1r2\tk BIGINT\t1\t40"], ["j1r2\tk BIGINT\t4\t2"]), [])

    def test_a_job_that_reads_one_store_has_that_parts_answer(self) -> None:
        parts: list[Json] = [{"digests": ["j1.parquet\tk BIGINT\t2\t30"]}, {"digests": ["j1.parquet\tk BIGINT\t3\t12"]}]
        for part, wrong in ((0, 1), (1, 0)):
            self.assertEqual(len(problems([{"name": "j1", "answer": "j1", "part": part}], parts, parts[1:])), wrong)

    def test_anything_else_is_wrong(self) -> None:
        for lines in (
            [],
            ["j1r2\tk BIGINT\t5\t43"],
            ["j1r2\tk BIGINT\t6\t42"],
            ["j1r2\tk BIGINT\t5\t42", "j1r2\tk INTEGER\t0\t0"],
        ):
            with self.subTest(lines):
                self.assertEqual(len(self.verdict(lines, [])), 1)

    def test_a_table_has_one_snapshot_of_the_files_that_are_there(self) -> None:
        def verdict(*snapshots: list[int]) -> list[str]:
            parts: list[Json] = [{"digests": ["j1.parquet\tk BIGINT\t5\t42"]}]
            stores: list[Json] = [
                {"digests": ["j1\tk BIGINT\t1\t40"], "file_sizes": {"j1": [7]}, "snapshots": {}},
                {"digests": ["j1\tk BIGINT\t4\t2"], "file_sizes": {"j1": [8, 9]}, "snapshots": {"j1": snapshots}},
            ]
            return problems([{"name": "j1", "answer": "j1"}], parts, stores)

        self.assertEqual(verdict([3, 24, 5]), [])
        for wrong in ([], [[3, 24, 5], [3, 24, 5]], [[2, 17, 5]], [[3, 24, 4]]):
            with self.subTest(wrong):
                self.assertEqual(len(verdict(*wrong)), 1)
