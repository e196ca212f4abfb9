"""A client whose creations and drops of one external table race with each other and with cancellations."""

import random
import threading

from external import NO_TABLE, STATEMENTS
from lake import Json, Lake
from users import Submitter, together


class ExternalNamer(Submitter):
    def __init__(self, pool: Lake, writes_folders: bool, give_up: threading.Event) -> None:
        super().__init__(pool, f"namers{writes_folders:d}", give_up)
        self.writes_folders, self.begun = writes_folders, False
        self.table, self.keys = f"{self.team}.t", []
        self.named: int | Json = NO_TABLE

    def change(self, rng: random.Random) -> Json:
        kind, n = rng.choice(list(STATEMENTS)), next(self.tags)
        folder = f"out/{self.team}/{n}"
        if kind != "fill":
            self.pool.put(key := f"{folder}/part", b"%d\n" % n)
            self.keys.append(key)
        sql = STATEMENTS[kind].format(table=self.table, folder=folder, n=n)
        job = self.run(sql, rng.expovariate(5) if rng.random() < 0.25 else None)
        files = {key: self.pool.fetch(key) for key in self.pool.listing(f"{folder}/part-")}
        self.keys.extend(files)
        written = [int(line) for found in files.values() if found for line in found[1].split()]
        return {"kind": kind, "n": n, "written": written} | job

    def step(self, rng: random.Random) -> None:
        if not self.begun:
            self.call("PUT", f"/v1/teams/{self.team}", {"folder_outputs": self.writes_folders})
            self.run(f"CREATE SCHEMA {self.team}")
            self.begun = True
        t0 = self.history.now()
        changes = together([lambda own=random.Random(rng.random()): self.change(own) for _ in range(3)])
        read = self.query(f"TABLE {self.table}")
        before = self.named
        self.named = (
            read["rows"][0][0]
            if len(read.get("rows", ())) == 1
            else NO_TABLE
            if read.get("error_code") == "TABLE_NOT_FOUND"
            else read
        )
        gone = sorted(set(self.keys) - set(self.pool.listing(f"out/{self.team}/")))
        self.history.add("external", t0, before=before, changes=changes, after=self.named, gone=gone)
