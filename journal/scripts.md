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

That still let a forgotten `DROP` take a table that someone had created since. So the same look now ends the script if anything that it would drop, rename or redefine exists without one of its receipts.
What is absent at the look needs no check later. We did not compare creation times: clocks differ, and an old table can be renamed into the name. The price is that a queued `DROP TABLE IF EXISTS` of an existing table does not survive a cold start.

In the simulator, 1,500 seeds of scripts met 14,739 faults, and each statement acted once and in order. It restores no backup: a test on real processes does.

## What a statement costs

On a local pool of three coordinators and two workers, all on four cores of a loaded machine, with a local warehouse. These are medians of four scripts of ten statements.

| Statement | Each |
|---|--:|
| `CREATE SCHEMA`, `DROP SCHEMA` | 18 ms |
| A `SELECT` of one small file | 78 ms |
| An `INSERT` of no rows | 161 ms |

A store with S3's latency adds its round trips for the witness and the commit, which were not measured.
