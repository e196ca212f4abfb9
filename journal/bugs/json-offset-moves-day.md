# A JSON column's time with an offset had the day of UTC

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of users' answers
- **Test:** `JsonOffsetsTest`, `InferredTypesInScriptsTest.aJsonTimeWithAnOffsetIsStoredWithItsOwnDay`

## Cause

DuckDB 1.5 keeps `"2026-01-14T23:00:00-05:00"` as text, whose cast to `DATE` is the 14th. Daybreak infers `TIMESTAMPTZ`, and gave the 15th. 0.4.0 has this too.

Reading it as text, as a nested one is, would order such times by their letters, which `TimesTest.anOffsetInAFileCounts` forbids.

## Fix

The column stays an instant. The file's text travels beside it, as it does beside a nested value, and a cast or an `INSERT` takes that text in each row that has an offset.
So no sample decides it, and a time with `Z` is as before. `JsonOffsets` does this.

The text does not follow into a list or a struct. If such an instant is cast later, a row whose offset is not zero fails the job, and the message names both meanings.
The first attempt lost sight of the column within `list()`, which collects bytes, and gave the 15th there.

**Cost:** a query that casts such a column matches each value against a pattern, and parses it again. A list of such times that is cast later needs a cast before it.
