"""Long nights with faults, on separate machines.

Run `make` once, and put its data where the pool can read it. Then, under `bench/machines SETTINGS with`,
give the same timetable to `worker` on each worker's machine, `coordinator` on each coordinator's, and `client`.
"""

import argparse
from pathlib import Path

from . import client
from .nights import LongNights
from .node import Node, tend_coordinator, tend_worker
from .timetable import DRILLS, turns


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="drill", description=__doc__)
    commands = parser.add_subparsers(dest="role", required=True)
    make = commands.add_parser("make", help="write long nights, whose tables are hard links to those of a prepared one")
    make.add_argument("source", type=Path, help="a folder from `daybreak bench prepare`")
    make.add_argument("--rounds", type=int, required=True, help="how many times its jobs are repeated")
    make.add_argument("--seed", type=int, default=1, help="for the times at which small jobs arrive")
    worker = commands.add_parser("worker", help="run a worker, and print its CPU time and disk writes")
    worker.add_argument("--place", type=int, required=True, help="its number in the pool, from 0")
    coordinator = commands.add_parser("coordinator", help="run a coordinator")
    coordinator.add_argument("--name", required=True)
    submitter = commands.add_parser("client", help="run and check the nights, and print their figures")
    submitter.add_argument("--data", required=True, help="the URL or path at which the pool finds FOLDER/data")
    for command in (make, worker, coordinator, submitter):
        command.add_argument("folder", type=Path, help="the long nights', or the node's own")
        command.add_argument("--length", type=float, required=True, help="about how many seconds a clean night takes")
    for command in (worker, coordinator, submitter):
        command.add_argument("--begin", type=float, required=True, help="the first night's Unix time")
        command.add_argument(
            "--nights", type=str.split, required=True, help=f"'DRILL:SECONDS ...', of {', '.join(DRILLS)}"
        )
    for command in (worker, coordinator):
        command.add_argument("command", nargs="+", help="starts the node; put -- before it")
    return parser.parse_args()


def main() -> None:
    options = parse()
    if options.role == "make":
        LongNights(options.source, options.folder, options.rounds, options.length, options.seed).write()
        return
    timetable = turns(options.begin, options.length, options.nights)
    if options.role == "client":
        for turn in timetable:
            client.run(options.folder, options.data, turn)
        return
    node = Node(options.command, options.folder)
    try:
        if options.role == "worker":
            tend_worker(node, options.place, timetable)
        else:
            tend_coordinator(node, options.name, timetable)
    finally:
        node.kill()


main()
