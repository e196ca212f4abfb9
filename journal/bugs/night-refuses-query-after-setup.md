# A night refuses a query after `USE`

- **Harm:** unjust failure
- **Found by:** an independent tester (a model), of plain use
- **Test:** `QueriesAfterSetupTest`. Without the fix, its queries in DuckDB's dialect are refused
- **Open** for `USE`: `aQueryWithAnOutputMayFollowUse` is expected to fail

## How it showed

`CREATE TEMP VIEW v AS …; FROM v` in DuckDB's dialect, and `USE shop; SELECT …` in either, were refused. 0.4.0 ran them as scripts, and [wrote nothing](night-query-writes-nothing.md).

## Cause

A job with an output has no schema for bare names, and in DuckDB's dialect had to be one statement.

## Fix

In DuckDB's dialect such a job takes the settings and temporary views that a script takes. The test compares each output with the script's.
It is one plan, so variables and functions are refused by name. So is a view whose name an earlier view reads, since DuckDB would let the earlier one see it.

## What was undone

7577c860 also took `USE`, as the schema of bare names. An independent tester (a model) found that it accepted a schema that does not exist, which a script refuses, and that an answer differed from the script's where [a later definition hid a name](later-view-unseen-by-function.md).
A job with an output looks up only the tables that it reads. A fix must also look up the schema, under the team's grants, at submission and in `reference`.
