# Rows that are stored once

## The problem

0.5.0 kept a cached view by recording what it was computed from: snapshots, digests of files and a clock, for each cached view within each other. Every use computed it again. That took 829 lines, and still
[skipped checks](bugs/cached-check-is-skipped.md), [failed once a file was gone](bugs/cached-rows-need-their-files.md), and saved no work. Foreign code cannot be computed again at all.

## Options

None but the last was built, so there are no timings of the others.

| Option | Why not |
|---|---|
| Compute an eager cache only if its plan can fail, and keep the records | It mends one of three faults, and adds a case |
| One Parquet object, as a result is | Its bytes must be fixed, so all rows are sorted and moved twice more. A foreign stage could not use it |
| An Iceberg table | Its writer takes every attempt to write the same bytes. It needs a catalog, and lacks intervals |
| Keep the runs on workers | A lost worker would lose rows that cannot be made again |
| An operator that writes a file and gives its name as a row | Two attempts at the output's part would differ, and a paused worker could replace the logged one |
| **A sink that writes files, whose list the next step holds** | Chosen |

## How it works

Each attempt at a task writes files under new names, and reports them in its summary. The scheduler already merges summaries over one exact cover, and a step is already logged before it runs.
So the stager only has to put the list into its next step, and the coordinator's commit is unchanged. For a cache, that step writes the list as the job's one small output.

The files are Parquet, so scans skip columns and row groups, and the footers give statistics. Parquet changes or refuses some types. Those travel as a type that is held alike: a nested value as its bytes, an interval as a number.
The price is that a use of one field reads the whole struct.

A statement that needs an empty cache is bound to a job that fills it. That turn is logged as an assignment is, and the statement is then bound again. So a write that is run again still sees the same rows.

## Cleaning up

The log knows when a script ends, but a client keeps its own session. We first meant to keep rows while the history had a recent job that read them. The history drops jobs when it is full, so that was unsafe.
Empty objects in the rows' folder now say when a session last had them, or let them go. Rows stay while any call that began before then is unfinished. A session that vanishes keeps its rows for a day.

A team's grants do not cover the state store. So the session notes where the rows came from, and each use checks that the team may still read there.

## What changed beside it

0.5.0 kept a view's clock after `ADD COLUMN`, as Spark with Iceberg was thought to. Spark 4.1.4 misses the cache then, in both catalogs, and so does Daybreak now.
A session that 0.5.0 filled has no rows. Computing them again could give others to a `DELETE`, so its next use fails and names `REFRESH`.
