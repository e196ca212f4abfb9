# A JSON column's time with an offset has the day of UTC

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of users' answers
- **Test:** `FileMeaningsTest.aColumnsTimeWithAnOffsetHasItsOwnDayAsInDuckDb`, expected to fail
- **Open**

DuckDB 1.5 keeps `"2026-01-14T23:00:00-05:00"` as text, whose cast to `DATE` is the 14th. Daybreak infers `TIMESTAMPTZ`, as its manual says, and gives the 15th. 0.4.0 has this too.

Reading it as text, as a nested one is, would order such times by their letters, which `TimesTest.anOffsetInAFileCounts` forbids.
Both would hold if the file's text travelled beside the instant as far as the cast, as `JsonTexts` does for nested values. That has not been tried.
