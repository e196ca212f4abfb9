# A script as a row of jobs

## The problem

Nightly jobs are scripts: none of 25 trial scripts ran as written. Each statement must act once, and may read what the one before has made, so nothing can be planned at submission.

## What we chose

A script is a job whose log holds a cursor. A statement that needs workers is an ordinary job, so it has the commit protocol, its recovery and its sweeps unchanged.
One record, a *turn*, ends a statement and begins the next. Statements that only change the session get no record of their own: they are bound again after a failover, which has no effect.
A change of the catalog is an intent in the turn, which is carried out once the witness holds it.

| Option | Why not |
|---|---|
| The client submits each statement | A script would die with its client, and a retry could not tell how far it had got |
| Chain jobs by `after` | Their targets are located at submission |
| Replay the script's text to get the session | Variables hold values of tables that have since changed, and a connection's text would grow without end |
| Write a variable's expression out at each use, as a single query does | It would see later changes of its tables |
| A second kind of run inside `JobRun`'s phases | A script has no upload, plan or sweep. `JobRun` now has what both share, with `QueryRun` and `ScriptRun` below it |

None of those was built. Statements take their script's turn in admission: with turns of their own, 128 scripts of one team would wait for ever.

A discarded `SELECT` gets a count of each column on top, after optimisation. Before it, the optimizer could drop an `assert_true`; without it, a large result would fail on its size.

A second try was first called `SCRIPT-4-try2`. The sweep of the first try, `SCRIPT-4`, deletes the manifests that begin `SCRIPT-4-`, so it took those of the second, which had committed.
A tester (a model) lost three of five tables to that within 30 s of racing scripts. The simulator's statements only append, and so never lose a race. Suffixes now follow an underscore.

## Restores

A pool cannot tell a restore from a restart, so failing every script after a cold start would break the promise that jobs finish.
Our first thought was to run the script on, and let each statement look for its own receipt. That loses data: in `DELETE …; INSERT …` a `DELETE` that had matched nothing
may have left no receipt, so it runs again and takes the inserted rows, and the `INSERT` is then passed over.

So before it binds anything, or ends in any way that names a statement, a script that may have been restored looks at the targets of *all* its remaining statements, by name. Any trace ends it as `OUTCOME_UNKNOWN`.
A marker of progress beside the tables would be exact, but a REST catalog has no place for one. Jobs begun after a cold start get a suffix, since forgotten ones may have left files under the plain ids.

That still let a forgotten `DROP` take a table that someone had created since. A special case for drops followed, which left forgotten writes and `CREATE OR REPLACE` to run on a recreated table.
It also passed `CREATE tmp; DROP t; RENAME tmp TO t` restored after its first statement: `t` had the script's receipt, so the `DROP` would have run again.

One rule replaced both, the one that jobs have: no proof, no action. A submission pins the UUID and the newest receipt of each name that the script acts on, and a warehouse's count of drops there.
The look then needs an unbroken history from that pin, or from the receipt of an earlier statement *on that name*. A free name must be expected to be free.
It costs one look for each name at submission, side by side, and lets a queued `DROP TABLE IF EXISTS` survive a cold start, which the special case did not.

| Option | Why not |
|---|---|
| Pin nothing, and doubt every table without a receipt of the script | No queued `INSERT` would survive a power cut |
| Pin again at each turn | Looks grow with the square of the script's length, and a queued script gains nothing |
| Compare creation times | Clocks differ, and an old table can be renamed into the name |

What is left is [the assumption of all jobs](restores.md#what-nothing-can-prevent): what was created and then removed with its folder is created again. That replaces nothing.

In the simulator, 1,500 seeds of scripts met 14,739 faults, and each statement acted once and in order. It restores no backup: a test on real processes does.

## What a statement costs

On a local pool of three coordinators and two workers, all on four cores of a loaded machine, with a local warehouse. These are medians of four scripts of ten statements.

| Statement | Each |
|---|--:|
| `CREATE SCHEMA`, `DROP SCHEMA` | 18 ms |
| A `SELECT` of one small file | 78 ms |
| An `INSERT` of no rows | 161 ms |

With the state and the warehouse on MinIO, an `INSERT` of no rows took 0.23 to 0.26 s, and an `ALTER` 0.12 s. When each reply took 50 to 100 ms, they took 2.9 and 1.6 s in one run, so the aim of 0.3 s holds only for a near store.
A `DELETE` that no file could match took 0.29 and 3.4 s. Running no job for it was tried, and lost data: with no receipt, it ran again after a restore, and took rows that had been inserted since. So even a change of nothing commits.

A trace showed about 35 calls in a row for that `INSERT`. Each look at the table was four: a listing, the hint, and a size and a read of its version. Small files of metadata are now remembered by ETag (`KnownFiles`), so a look is one listing.
These are means of four statements, in one run each, on a loaded machine.

| With replies of 50 to 100 ms | `INSERT` of no rows | `ALTER` | `DELETE` of none |
|---|--:|--:|--:|
| Before, s | 2.7 | 1.8 | 3.4 |
| After, s | 2.1 | 1.0 | 2.2 |
| If a job also remembers the version that it writes, s | 1.8 | 0.9 | 2.4 |

The last was not kept, so that success still rests on reading the commit back. No design that commits can reach 0.3 s there: that is four calls, and witnessing the turn and the decision takes four before the table is touched.

## Under kills

The 25 nightly scripts ran on MinIO beside a script that kept creating, altering, swapping and dropping tables, views and schemas, once in a warehouse and once in a REST catalog.
In all, 11 leaders and 5 workers were killed. Every script succeeded, and all 30 tables read back with the bytes of `reference`'s, which `NightlyScriptsTest` compares with Spark's on the same input.
