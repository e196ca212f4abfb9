# A JSON time with an offset did not equal its stored copy

- **Harm:** lost data, and a wrong answer. No release had it
- **Found by:** an independent tester (a model), of users' answers
- **Test:** `InferredTypesInScriptsTest.aJsonTimeWithAnOffsetEqualsItsStoredCopy` and `aDaysFilterOfSuchTimesKeepsOneDay`

## How it showed

A repeated `MERGE` on such a time doubled its rows, and a load of the rows after `max(ts)` skipped some.
A job that filtered one day also gave rows of the day before, and so replaced that day's partition with them.

## Cause

Since 4e722f84 a cast or an `INSERT` took the time by its own clock, while a comparison took it as an instant.

## Fix

That commit is undone, so every use sees the instant, as in 0.4.0.

**Cost:** [its `DATE` is that of UTC](json-offset-moves-day.md) again.
