# A JSON column's time with an offset has the day of UTC

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of users' answers
- **Test:** `FileMeaningsTest.aColumnsTimeWithAnOffsetHasTheDayOfUtc`

DuckDB 1.5 keeps `"2026-01-14T23:00:00-05:00"` as text, whose cast to `DATE` is the 14th. Daybreak infers `TIMESTAMPTZ`, as its manual says, and gives the 15th. 0.4.0 has this too.

Reading it as text, as a nested one is, would order such times by their letters, which `TimesTest.anOffsetInAFileCounts` forbids.

## What was tried

4e722f84 carried the file's text beside the instant, and gave it to each cast and `INSERT`. Filters and joins still saw the instant, so
[a row no longer equalled its stored copy](json-offset-merge-doubles-rows.md), and that was undone.

A value can have one meaning only. As text it agrees with DuckDB, but is ordered wrongly across offsets, and changes the answers of 0.4.0. As an instant it has the day of UTC.

## What ended it

It is no bug. The day is right for the type, and DuckDB gives it for the same text in CSV. The manual lists it as a difference.
