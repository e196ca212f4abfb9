# Arrow's durations lose their unit

- **Harm:** wrong answer
- **Found by:** the author of the fix
- **Test:** `PandasTimesTest.durationsOfTwoUnitsAreNotMixed`, `aUnitBeyondTheSampleIsNotMixedThoughAFilterWouldSkipItsFile`

## How it showed

One second is 1 in one file of a table, and 1000 in another.

## Cause

Arrow stores a duration as a plain INT64. Its unit is only in the footer's `ARROW:schema`, which is not read.

## Fix

The unit is read from that schema, with Arrow's own `arrow-format`. A query that uses a column whose files differ in it is refused, also if the
column is declared. The pinned schema carries the sample's unit, and a scan compares each file with it before statistics can skip the file.

It is a refusal because the meaning is ambiguous: the column is a BIGINT, as in 0.2.0 and DuckDB, and no unit is the one that the query meant.
Converting to the finest unit would change a query's answer a thousandfold on the night that one finer file arrives. Reading them all as
INTERVAL would break programs that work today, and lose nanoseconds. Plain integers beside durations are taken as they are, having no unit to differ in.

It costs two small libraries, and a new optional field in a pinned table's schema.
