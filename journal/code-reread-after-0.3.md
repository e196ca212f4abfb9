# Reviewing the code, the fault tests and the upgrade after 0.3.0

**The problem.** About 85,000 lines were added after `62225b15`. A model that wrote none of them looked for what is dead
or written twice, for fault tests that had become weaker, and for what an upgrade breaks.

## What was read

Scripts went through all the main Java code. Only a part was read: the places that they pointed to, the first sentence
of each new class, the three longest files, most of the planner's changes, the intake and the calls of scripts, the gateway's
service, and most of the renames and creations in a REST catalog. So logic that is written twice in different words may have been missed.

| Check by script | Found |
|---|---|
| Names that occur once, and methods or fields that no class file uses | `RaftDisk.hasLogOf`, `RaftNode.baseVersion` and a constructor of `TaskRunner`, now removed |
| Runs of six like lines, 178 pairs; methods with like tokens | The table of comparison operators three times, a projection five times, `isDigit` four times, and a guard against a null list three times. Each is now written once |
| System properties | All that are off have a comment. That of `distantPeers` did not say why |

`S3Store` had 650 lines, and lost its multipart uploads, bodies and retries to three classes. `ExprBinder` had about 700, and lost
the binding of calls to `CallBinder`. `Room`, `Visit`, `Look` and `Kinship` are now `HeapBudget`, `TableWork`, `ApparentType` and `SchemaGroups`.

Five rules of the planner lacked a test of the plan, or of where they must not fire: owners, the reversible hash, grouping sets that stay in
place, `RankFilters` in Spark's dialect, and the folding of nested values. Each now has both, and none was wrong.

These stay:

- About ten places tell a full disk, bad keys, a throttled store or an unseen file by a fixed sentence in a failure's message. A typed cause would change the messages between nodes.
- The packing loops of `BitStrings` and `Patterns`, and the selecting loops of `Choice` and `Predicate`, have one shape each. They run for every row, and no merge was timed.
- `LeaderCore` and `SparkColumnNames` have over 550 lines, and one job each. 73 file names occur more than once.

## The fault tests

| Change | Judgement |
|---|---|
| The simulator asked that no holder be named twice, in place of no second list. Empty lists could then be sent without end | Weaker. It now refuses an empty list |
| The fault check did not look for stray files in a night with another violation | Weaker. It looks again, without waiting |
| A new table that is dropped after a lost reply ends its job as `OUTCOME_UNKNOWN`, where the job succeeded | The test is as strict, and the product promises less. A gateway's false reply looks the same |
| Others: a rename counts as a commit, receipts are removed so that other evidence is still tested, and known issues became plain assertions | As strict, or stricter |

## The upgrade

A pool of 0.3.0, with three coordinators, TLS, a shared folder and a REST catalog, was stopped with 55 jobs unfinished: 19 waiting,
15 running and 21 committing. The commits were of objects, and of appends, creations and overwritten partitions, at paths and in
the catalog. Each was lost, or had landed with no reply. Three in the catalog arrived after the upgrade. Every table had its rows once.
History, keys, tokens, grants, limits and named tables were kept, as those of smaller pools of 0.2.0 and 0.1.0 that were tried.

Eight of the fourteen queries were chosen for meanings that the changelog changes. Their running jobs kept their plans but read by the new rules, and waiting ones were planned anew or refused. The changelog did not say so.
Without `disk mark`, jobs waited and named the command. A worker that was left out [logged nothing](bugs/refused-worker-says-nothing.md).
0.3.0's command worked on the new pool, and its tests of the Python client and Airflow passed.

Over 1,500 queries, from 0.3.0's tests, its manual and its generator, were written as Parquet and CSV by both releases. The bytes were equal, but for the
names of some columns without an alias, and for one cast of text with an offset to `DATE`. So were the data files of six tables.

Logged changes of the catalog, a script's pinned names, the plans of statements, a REST catalog's notes and nested Parquet had no saved sample. They now do.
