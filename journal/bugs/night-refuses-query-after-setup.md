# A night refused a query after `USE`, or after DuckDB's settings and views

- **Harm:** unjust failure
- **Found by:** an independent tester (a model), of plain use
- **Test:** `QueriesAfterSetupTest`. Without the fix, each of its 17 queries is refused

## How it showed

`CREATE TEMP VIEW v AS …; FROM v` in DuckDB's dialect, and `USE shop; SELECT …` in either, were refused. 0.4.0 ran them as scripts, and [wrote nothing](night-query-writes-nothing.md).

## Cause

A job with an output had no schema for bare names, and in DuckDB's dialect had to be one statement.

## Fix

Such a job takes `USE` before its definitions, and in DuckDB's dialect the settings and temporary views that a script takes. The test compares each output with the script's.

It is one plan, so these are refused by name: `USE` after a definition, and DuckDB's variables and functions. So is a view in that dialect whose name an earlier view reads, since DuckDB would let the earlier one see it.
After `USE`, `DROP VIEW IF EXISTS` and `MSCK REPAIR` of a bare name are not passed over, since the name may be the catalog's.

The schema is not looked up by itself. One that is missing fails the job only if a name is looked for in it, and `current_schema()` gives it as written.
