# In Spark's dialect, a quoted empty CSV field was not null

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), comparing 0.5.0 with Spark 4.1.4
- **Test:** `QuotedEmptyTest`

## How it showed

A file that quotes every field passed a gate on nulls: `count(hub)` counted each `""`.

## Cause

The reader had one rule for both dialects, made so that Daybreak reads back the empty strings that it writes.

## Fix

The dialect decides, and the option `quoted_empty` overrules it. DuckDB's dialect keeps the empty string, which differs from DuckDB.
