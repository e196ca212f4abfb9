# Six small parts of a query were accepted and dropped

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), reading the binder and the kernels
- **Test:** `ExpectedRowsTest.clausesAreHonouredOrRefused`

## How it showed

- `string_agg(s ORDER BY id, '-')` joined with commas.
- `time_bucket` of months ignored its origin's day, as DuckDB does.
- `PIVOT (… FOR k IN (id))` compared with the column `id`, where DuckDB reads text.
- `LIMIT 1, 2 OFFSET 2` lost the 1, and `TIME(0)` kept its fraction.
- The default of `lag` was rounded if it was a `DOUBLE` beside a `FLOAT`, or computed text beside an integer.

## Cause

The parser takes each form, and nothing looked at that part.

## Fix

A `DOUBLE` default makes the result a `DOUBLE`. The others are refused.
