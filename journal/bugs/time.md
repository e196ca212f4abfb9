# Hive's timestamps were shifted, and pandas' last nanosecond was infinity

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `NanosecondsTest.anInt96OfHiveIsTheTimeThatItsWriterWasGiven`, `theLastNanosecondIsInfinityOnlyWhereItsWriterMeantThat`

## How it showed

08:00 that Hive wrote in New York was read as 13:00, with no zone. `pandas.Timestamp.max` was read as infinity.

## Cause

`writer.time.zone` was ignored. The two outermost counts of nanoseconds were infinite in every file, though only DuckDB and Daybreak mean that.

## Fix

An INT96 is moved back into Hive's zone, and so keeps its type. The outermost counts are infinite only from DuckDB and Daybreak.

That alone made a new bug: a job that copied such a time wrote it as Daybreak writes infinity, and the next job read another value. A chunk that holds
it as a time now has `is_max_value_exact` set, by which the reader knows. No other output's bytes change. A chunk with both meanings fails the job.
