"""Times statements that make a table, on Daybreak and on DuckDB, and compares their answers.

It needs Linux and Python's duckdb. Each engine gets the cores that this process may use. Scale 1 needs 6 GB of disk.
A shape's first round warms the engine, and of the others that with the least CPU counts.
"""

import argparse
import re
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path
from typing import NamedTuple

from engines import Daybreak, DuckDB, cpu_seconds
from inputs import generate

from shapes import SHAPES, Shape


class Run(NamedTuple):
    cpu_s: float
    wall_s: float
    answer: list[str]


def measure(engine: Daybreak | DuckDB, shape: Shape) -> Run:
    engine.clear()
    cpu, start = cpu_seconds(engine.pids), time.monotonic()
    engine.make(shape)
    wall, cpu = time.monotonic() - start, cpu_seconds(engine.pids) - cpu
    answer = engine.answer(f"SELECT count(*), {shape.check} FROM t")
    return Run(cpu, wall, [str(value).split(".")[0] for value in answer])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="keeps the inputs for later runs")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--only", default="", help="a regular expression of names")
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    data = options.folder.resolve() / f"data-{options.seed}-{options.scale:g}"
    if not data.exists():
        generate(data, options.seed, options.scale)

    wrong = False
    print("Wall seconds / core-seconds, of Daybreak and then of DuckDB")
    with (
        tempfile.TemporaryDirectory(dir=data.parent) as home,
        closing(Daybreak(data, Path(home))) as daybreak,
        closing(DuckDB(data, Path(home))) as peer,
    ):
        for shape in (each for each in SHAPES if re.search(options.only, each.name)):
            both = [[measure(engine, shape) for _ in range(options.rounds)] for engine in (daybreak, peer)]
            differs = any(run.answer != both[0][0].answer for runs in both for run in runs)
            wrong |= differs
            figures = (f"{best.wall_s:.2f}/{best.cpu_s:.2f}" for best in (min(runs[1:] or runs) for runs in both))
            print(shape.name, *figures, "DIFFERS" if differs else "", flush=True)
    return int(wrong)


sys.exit(main())
