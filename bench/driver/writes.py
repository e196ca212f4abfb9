"""A night of scripts that write tables. The tables are prepared before it is timed, and read back after it."""

import re

from .pool import Json

# The top folder of the bucket that a turn with `catalog=iceberg` has as its warehouse.
WAREHOUSE = "lake/"
SCRIPTS = ("before", "script")


def has_scripts(jobs: list[Json]) -> bool:
    return "script" in jobs[0]


class Writes:
    """Each job writes the table of its own name, in a schema of the run's."""

    def __init__(self, jobs: list[Json], run_name: str) -> None:
        self.jobs, self.schema = jobs, "run_" + re.sub(r"\W", "_", run_name).lower()

    def preparations(self) -> list[list[Json]]:
        """Nights to run one after the other."""
        creation = [untimed(self.jobs[0], f"CREATE SCHEMA {self.schema};\n")]
        tables = [untimed(job, self.filled(job, "before")) for job in self.jobs if job["before"]]
        return [[job | {"dialect": "spark"} for job in night] for night in (creation, tables)]

    def timed(self) -> list[Json]:
        return [job | {"text": self.filled(job, "script"), "dialect": "spark"} for job in self.jobs]

    def read_back(self) -> list[Json]:
        return [untimed(job, f"SELECT * FROM {self.schema}.{job['name']}") for job in self.jobs]

    def filled(self, job: Json, which: str) -> str:
        return str(job[which].replace("{target}", f"{self.schema}.{job['name']}"))


def untimed(job: Json, text: str) -> Json:
    return {name: job[name] for name in ("name", "team", "sql")} | {"text": text, "submit_at_s": 0}
