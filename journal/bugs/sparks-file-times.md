# In Spark's dialect, a file's times were not Spark's

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of the clients and their answers
- **Test:** `SparkFileTimesTest`

## How it showed

After `SET TIME ZONE 'America/Los_Angeles'`, an `INSERT` of a JSON column that was declared `TIMESTAMP` stored each instant seven hours late.
`unix_timestamp` of an inferred CSV column was off by the zone. `substr(v, 7, 4)` of `13/01/2026` gave `1-13`, though it gave the year up to the 12th.

## Cause

Files were typed by DuckDB's rules in both dialects. So `TIMESTAMP` meant a time on a clock, an instant with no offset was in UTC, and any spelling of a date was inferred.

## Fix

In Spark's dialect a declared or inferred `TIMESTAMP` is an instant, the scan is told the session's zone, and only dates with hyphens and the year first are inferred.
Placing the column in the zone after the scan, as is done for folders, was the first idea. It cannot serve a column in which only some values have an offset.

The tester also noted that in DuckDB's dialect a column declared `TIMESTAMP` is moved to UTC, where DuckDB drops the offset. That is as the manual says, and `TimesTest.anOffsetInAFileCounts` requires it.

It costs a look at the zone's rules for each value, and jobs in different zones share no exchange of plain files.
