# Checking scripts, results, the gateway and owners

[The independent check](independent-check.md) knew only jobs of one query. Scripts, tables by name, results, SQL clients and owners added promises that
it could not see. This check of those was written from the manual, by a model that wrote none of the system and fixed none of it. Its programs are not in this repository.

## What is promised

| Promise | A breach would show as |
|---|---|
| Each statement acts at most once, in its script's order. One that fails or is cancelled has no effect, unless its code is `OUTCOME_UNKNOWN` | No order of the statements explains the reads |
| No writer's change is lost, Spark's included. No late request replaces a newer table or deletes its files. Upkeep changes no row | The same, or Spark cannot read the table |
| A script keeps its variables and settings through a change of leader, and stops at its first failure | The same, or a later statement has a state |
| Schemas, functions and `INSERT OVERWRITE DIRECTORY` act once and in order | A read shows an older value |
| Faults fail no statement, and it ends while most coordinators and a worker are left | A failure that no client's act explains, or no end |
| A key gives one script, which is never forgotten, and whose ending never changes | A second id, a 404 or another state |
| A result is whole, is the same from the next leader, and belongs to its team | Another digest, or a page for another team |
| A connection keeps its session, and ends only with its own coordinator. dbt's second sending does not act | A forgotten variable, an unexplained break, or no order |
| Owners, folds and splits that are taken from a slow owner change no answer | A digest that differs from DuckDB's |

## Method

**Load.** Up to eight groups of clients each work on two names. In each round, two to four clients send random scripts at once: as a job, through `/v1/statements`, or over
either port of the gateway. The scripts have inserts, overwrites, `MERGE`, `UPDATE`, `DELETE`, upkeep, changes of columns and partitioning, and the creation, dropping and renaming of tables and views.
In a REST catalog, Spark 4.1 writes the same names. Another client runs aggregates, tops, windows and merges of 3.4 million rows, with lanes small enough that they have owners.

**Faults.** Three coordinators and four workers each have a network namespace, so they use TLS and dense blocks. They are killed, wiped, given old disks, paused and cut off, also one way, and workers are slowed.
A proxy spoils 4 to 15% of the coordinators' commits: it loses the reply, answers with an error before or after acting, or acts up to 25 s late. From commit 7fa50985 on, each run ends with
the leader dead and a worker cut off until every job has ended. Once the last late request has arrived, Daybreak reads every name again, and Spark every table.

**The judge** reads only the record. A small model says what each statement does to a pair of names, and the judge searches for one order of all statements and reads that the model allows.
That order must keep each script's own, and put a request after any that had been answered before it was sent. Updates compute `3v + u`, with a new `u` each time, so they neither commute nor
repeat unseen. A statement of unknown outcome may act once or not at all. Only a client's act excuses a failure, with one exception: a stop of all coordinators excuses `OUTCOME_UNKNOWN`.

**The judge can fail.** A clean record was doctored in 23 ways, such as a lost row, an older table, an insert that is counted twice and a cancelled statement that has acted. It caught all 107 copies.
The final judge caught all 101 copies of another record, in 24 ways. A first try gave 100, as the false digest was an empty result's true one.

## What failed in the method

- **The first runs hardly folded**, though their jobs had owners. A Java agent that logs each seat, fold and take-over showed it. Wide tasks had combined the rows first, and what was left was too little for a fold.
  It took fewer row groups than a wide task needs, sums that do not compress, and workers of 256 to 400 MB. The agent's lines also let the faults aim at owners.
- **Two checks at once on four cores** did far fewer statements, as the runs of 1e2b2ca8 show.

## Findings

No run lost a row, acted twice or answered wrongly. The cause of the fourth finding could.

| | What happened | State |
|---|---|---|
| 1 | In a REST catalog, a `CREATE TABLE AS` never ended if a renamed table took its name first. It looked for its own files in the winner, whose metadata lies in another folder, and tried again for ever. No fault was needed | Fixed: `CatalogCommitTest.aCreationThatLosesToARenamedTableFails` |
| 2 | A script that gives rows, and whose other statements have nothing to do, is taken as one query, so its detail lists no statements | By design. The judge now accepts it, and still checks that those statements had nothing to do |
| 3 | An `ALTER TABLE` whose table was dropped just before its commit failed as `ACCESS_DENIED` | Fixed in 5c4663f1 |
| 4 | `rewrite_data_files` failed as `UNKNOWN_NAME` if a column was added or dropped between two of its looks at the table. That changed nothing, and was first reported as harmless. But if two columns swapped names there, it committed their values swapped. The check renames no columns, so it missed that | Fixed in 7bf41115. A directed script shows the swap on 1e2b2ca8, and neither bug on 349064db |
| 5 | An `INSERT … REPLACE WHERE` with three values committed just after a fourth column was added, and left that null. Run afterwards it would have been refused, so strictly no order explains it | By design: a commit tolerates a new optional column. The judge now accepts this one case |

## Runs

These are all the runs on one machine up to 349064db, which has the last fix to tables, and the first run on separate machines. *Changes* are statements that succeeded and are no query or setting. A run on one machine had four cores, beside other work.

| Commit | Seed | Catalog | Faults of nodes | Changes | Large jobs | Folds | Breaches |
|---|---|---|--:|--:|--:|--:|---|
| 29283232 | 1 | REST | 0 | 94 | 2 | 0 | Finding 1; the judge did not expect a team's named table in a list |
| 29283232 | 2 | Warehouse | 4 | 632 | 26 | 0 | The fault driver crashed |
| 29283232 | 3 | Warehouse | 16 | 428 | 23 | 2 | None |
| 29283232 | 4 | REST | 16 | 541 | 11 | 73 | The judge expected a session to outlive its own coordinator |
| 5aaeac95 | 5 | Both | 16 | 374 | 9 | 35 | Finding 2 |
| 5aaeac95 | 6 | REST | 30 | 1,007 | 32 | 49 | None |
| 7fa50985 | 713555 | REST | 27 | 1,055 | 16 | 39 | None |
| 7fa50985 | 886303 | Warehouse | 28 | 686 | 23 | 72 | None |
| 7fa50985 | 904572 | REST | 25 | 986 | 25 | 37 | Finding 3, twice |
| fc91845e | 637636 | REST | 21 | 635 | 14 | 12 | None |
| fc91845e | 790572 | Warehouse | 22 | 612 | 22 | 24 | None |
| 01de4d5a | 797497 | Warehouse | 39 | 330 | 44 | 139 | None |
| 01de4d5a | 623993 | REST | 26 | 627 | 19 | 35 | None |
| b731ae56 | 831182 | REST | 22 | 768 | 12 | 74 | Finding 4 |
| b731ae56 | 708079 | Warehouse | 22 | 648 | 12 | 59 | Finding 5 |
| 1e2b2ca8 | 978054 | REST | 14 | 278 | 5 | 14 | None |
| d9c10c52 | 73501 | Both, on nine machines | See below | 805 | 80 | 112 | None |
| 1e2b2ca8 | 268450 | Warehouse | 15 | 123 | 2 | 18 | None |
| 1e2b2ca8 | 805907 | REST | 15 | 153 | 3 | 0 | None |
| 1e2b2ca8 | 369617 | Warehouse | 14 | 88 | 1 | 8 | None |
| 1e2b2ca8 | 508722 | REST | 16 | 145 | 3 | 9 | The judge did not expect a stated limit: an insert into two tables fails if the second is replaced meanwhile |
| 349064db | 498159 | REST | 17 | 599 | 10 | 17 | None |
| 349064db | 423809 | Warehouse | 15 | 499 | 9 | 11 | None |
| 349064db | 110398 | Warehouse | 17 | 595 | 15 | 31 | None |
| 349064db | 672885 | REST | 16 | 370 | 9 | 21 | None |
| 349064db | 417357 | REST | 17 | 417 | 12 | 3 | None |
| 349064db | 100297 | Warehouse | 17 | 330 | 13 | 54 | None |
| 349064db | 177797 | Warehouse | 15 | 546 | 10 | 12 | None |
| 349064db | 701147 | REST | 15 | 637 | 13 | 3 | None |
| 349064db | 960529 | REST | 17 | 446 | 10 | 29 | None |

Together they made 15,454 changes, of which Spark made 1,117 and the gateway 2,390, and 6,520 reads. 614 changes were sent twice, as dbt would. Of 534 faults on the one machine, 162 struck a leader and 80 a
worker that had just taken a seat or folded. The proxy spoilt 6,210 calls. Workers told a leader of 293 seats that they already had, and 70 times a split was taken from a slow owner.

The older promises were checked by the wider form of the earlier check, with 150 s of load each:

| Commit | Seed | Pool | Faults | Jobs that succeeded | Breaches |
|---|---|---|--:|--:|---|
| 29283232 | 61004 | coarse | 33 | 36 | None |
| fc91845e | 692702 | capped | 35 | 56 | None |
| 1e2b2ca8 | 877354 | coarse | 33 | 49 | None |
| 1e2b2ca8 | 125172 | capped | 31 | 21 | None. Two workers went silent with no fault, while a build and another check shared the cores |
| 1e2b2ca8 | 557463 | full | 39 | 36 | None |
| 349064db | 579538 | full | 38 | 80 | None |
| 349064db | 837885 | small | 28 | 92 | A job that lost a creation never ended, and three runs stayed: the check's gateway to the catalog answered 501 to its drop |
| 349064db | 705894 | coarse | 29 | 134 | None |
| 349064db | 837885, with a gateway that passes drops on | small | 27 | 113 | None |

After the last fix, to stealing, b3818d2b passed six fresh seeds of the check of scripts, with 3,228 changes and 99 faults. It passed two of three of the wider check.
In seed 138920, two uploads of a coordinator's start-up trial stayed open. That coordinator was probably killed during the trial.

### On separate machines

Nine machines ran a pool with each kind of catalog, side by side: three for coordinators, five for workers, and one for the clients and the store. Spark was not there. For eight minutes they were [partitioned and
lost power](power-and-partitions.md), which drops what was not synced. On d9c10c52 machines lost power 19 times, once all three coordinators together. The longest time in which no client got a job's status was 24 s.

After 10 of 22 elections there, the workers joined only 4.5 to 5.2 s after the new leader began. On one machine that mostly took under 1 s. The cause was not found. The agent turns the start-up caches off, so cold code is the first suspect.

## Not tried

A restored `state`, renamed columns, time travel, limits and revoked grants within a script, the expiry of results, the gateway's limits, a retry that only a cookie shows, and any pool of over five workers.
The REST catalog was Iceberg's test server, and the store MinIO. Spark only read the warehouse.

## Nights and external tables

`scripts/check-scripts` also runs nights of three scripts under one key: two clients at once, which are killed at random, while attempts are cancelled and inputs come late. Each piece of a script adds its own number to a ledger, which must end with each once.
Another client races creations and drops of one external table. Its first run found [one false doubt](bugs/overtaken-view-drop-is-unknown.md).

## Five breaches that had not been traced

Their records were gone, so the seeds were run again on 210bd811. A seed fixes the draws but not their timing.

| Run | Breaches | Cause |
|---|--:|---|
| Seed 6101 | 4 again | One `CREATE SCHEMA` in `lost-schema-request-waits`: its job, the stuck run, and two hidden namespaces that have its digests |
| Seed 4 | 0 | Its one `OUTSIDE_READER` did not recur, so its cause is only inferred from the next row |
| Seed 4 with `--faults --spoil 0.5 --ways echo late --profiles names`, listing each folder that is read | 32 | Thirty were `OUTSIDE_READER`, all of names with no table. A version or hint had landed after the drop, or a version with no columns lay beside a view. One was an insert into two tables, and one a statement of 135 s |
| The independent form, seeds 77302, 77411 and 77524 | 1, 7 and 0 | By its times, a drop's last version landed 12 s after its 504; it was gone by the end. The seven were two schemas in that wait |

The check's reader remembers files by their URLs, so it can show a dropped table's rows although their files are gone.
