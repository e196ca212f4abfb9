"""A client whose writes of one folder race with each other, with cancellations and with readers."""

import random
import threading
import time
from collections import Counter

from folders import MODES, ROWS_EACH, Rows
from lake import Json, Lake
from trial import Aside
from users import Submitter, together

LARGE_BYTES = 1_100_000


class FolderWriter(Submitter):
    def __init__(self, pool: Lake, number: int, give_up: threading.Event) -> None:
        super().__init__(pool, f"folders{number}", give_up)
        self.folder, self.table = f"out/{self.team}/", f"{self.team}.t"
        self.rows: Rows | None = None

    def write(self, rng: random.Random) -> Json:
        write = {"mode": rng.choice(list(MODES)), "tag": next(self.tags), "partitions": rng.sample(range(5), 3)}
        # A large file waits as an upload, and a small one is copied.
        padding = f"repeat('x', if(p = {rng.randrange(5)}, {LARGE_BYTES // ROWS_EACH}, 1))"
        sql = (
            f"{MODES[write['mode']].format(table=self.table)} SELECT {write['tag']}, {padding}, p"
            f" FROM range({ROWS_EACH}),"
            f" (SELECT explode(array({', '.join(map(str, write['partitions']))})) AS p)"
        )
        if rng.random() < 0.25:
            return write | self.run(sql, rng.expovariate(1)) | {"may_end_as": "CANCELLED"}
        return write | self.run(sql)

    def read(self, rng: random.Random) -> Json:
        """Files that are replaced under it fail it."""
        time.sleep(rng.expovariate(0.7))
        job = self.query(f"SELECT p, tag, count(*) FROM {self.table} GROUP BY p, tag")
        return job | {"may_end_as": "INPUT_CHANGED"}

    def look(self, needs_mark: bool) -> Rows | None:
        """As a reader that trusts the files between two looks at the same _SUCCESS."""
        mark = self.pool.fetch(self.folder + "_SUCCESS")
        counts: Counter[tuple[int, int]] = Counter()
        for key in self.pool.listing(self.folder + "p="):
            found = self.pool.fetch(key)
            partition = int(key.split("/")[-2].removeprefix("p="))
            counts.update((partition, int(line.split(b",")[0])) for line in (found[1].split() if found else []))
        if needs_mark and (not mark or mark != self.pool.fetch(self.folder + "_SUCCESS")):
            return None
        return sorted([*key, count] for key, count in counts.items())

    def create(self) -> None:
        self.call("PUT", f"/v1/teams/{self.team}", {"folder_outputs": True})
        job = self.run(
            f"CREATE SCHEMA {self.team}; CREATE TABLE {self.table} USING csv PARTITIONED BY (p)"
            f" LOCATION 's3://lake/{self.folder}' AS SELECT 0 AS tag, '' AS padding, 0 AS p FROM range({ROWS_EACH})"
        )
        self.rows = self.look(False)
        first = {"mode": "append", "tag": 0, "partitions": [0]} | job
        self.history.add("folder", before=[], writes=[first], read=job, looks=[], after=self.rows)

    def step(self, rng: random.Random) -> None:
        if self.rows is None:
            return self.create()
        t0, over, looks = self.history.now(), threading.Event(), []

        def watch() -> None:
            while not over.wait(0.02):
                if (rows := self.look(True)) is not None and rows not in looks:
                    looks.append(rows)

        watcher = Aside(watch)
        try:
            read, *writes = together(
                [
                    lambda act=act, own=random.Random(rng.random()): act(own)
                    for act in (self.read, self.write, self.write)
                ]
            )
        finally:
            over.set()
            watcher.join()
        before, self.rows = self.rows, self.look(False)
        marked = bool(self.pool.fetch(self.folder + "_SUCCESS"))
        return self.history.add(
            "folder", t0, before=before, writes=writes, read=read, looks=looks, after=self.rows, marked=marked
        )
