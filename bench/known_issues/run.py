"""Shows each known issue on real processes, side by side. Its arguments pick cases by name.

A case exits with 1 and a last line that matches its SHOWS while its bug is there. Any other failure is a broken
set-up, and fails the run. So does a case that passes, unless it sets RACE: its bug has been fixed, so remove its SHOWS
and its line in docs/known-issues.md. A case with no SHOWS must pass.
"""

import ast
import os
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
CORES_FOR_A_CASE = 5


def declared(case: Path, name: str) -> object:
    for statement in ast.parse(case.read_text()).body:
        if isinstance(statement, ast.Assign) and ast.unparse(statement.targets[0]) == name:
            return ast.literal_eval(statement.value)
    return None


def is_as_expected(case: Path) -> bool:
    began = time.monotonic()
    environment = os.environ | {"PYTHONPATH": str(HERE)}
    done = subprocess.run([sys.executable, "-B", case], env=environment, capture_output=True, text=True)
    last = (done.stdout.splitlines() or [""])[-1]
    if declared(case, "SHOWS") is None:
        expected = done.returncode == 0
        outcome, last = ("passes", last) if expected else ("FAILS", (done.stdout + done.stderr)[-2000:])
    elif f"`{case.stem}`" not in (HERE.parents[1] / "docs" / "known-issues.md").read_text():
        expected, outcome = False, "IS NOT LISTED"
    elif done.returncode == 0:
        expected, outcome = (True, "lost its race") if declared(case, "RACE") else (False, "PASSES UNEXPECTEDLY")
    elif re.search(str(declared(case, "SHOWS")), last):
        expected, outcome = True, "fails as expected"
    else:
        expected, outcome, last = False, "IS BROKEN", (done.stdout + done.stderr)[-2000:]
    print(f"{case.stem} {outcome}, after {time.monotonic() - began:.0f} s: {last}", flush=True)
    return expected


def main() -> None:
    cases = [HERE / "cases" / f"{name}.py" for name in sys.argv[1:]] or sorted(HERE.glob("cases/*.py"))
    with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // CORES_FOR_A_CASE)) as threads:
        expected = list(threads.map(is_as_expected, cases))
    print(f"issues: {expected.count(True)} passed, {expected.count(False)} failed")
    sys.exit(0 if all(expected) else 1)


if __name__ == "__main__":
    main()
