# Three functions of time differed from Spark's outside UTC

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of Spark's dialect in 0.4.0
- **Test:** `SparkChangesTest`, with `spark/rules.txt`

## How it showed

`date_trunc` chose another instant where midnight repeats. A session's gap of `'24 hours'` was a day of the calendar. `to_timestamp` of a timestamp
and a format shifted it.

## Cause

A truncated day lost its offset, a gap was kept as one length, and the call with a format was bound as a cast.

## Fix

The time's own offset is kept where the clocks allow it. A gap's days and hours are added apart. Beside a format, the microseconds are taken as they
are.
