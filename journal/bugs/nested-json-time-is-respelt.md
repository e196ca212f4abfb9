# A nested JSON time was spelt anew when it was cast to text

- **Harm:** a wrong answer. No release had it
- **Found by:** an independent tester (a model), clients
- **Test:** `NestedJsonTimesTest`, `InferredTypesInScriptsTest.aMergeOnTheTextOfANestedTimeFindsItsRow`

## How it showed

`"2026-01-14T23:00:00.120Z"` in a struct gave `2026-01-14 23:00:00.12+00` as `VARCHAR`, so a `MERGE` on it doubled the row. DuckDB and 0.4.0 keep the text.

## Cause

Nested strings were inferred as times in more spellings than DuckDB takes: of 25 samples put to DuckDB 1.5.1, it kept 16 as text.
And DuckDB itself respells `2026-01-14T23:00:00Z`, which 0.4.0 has stored as written.

## Fix

A nested string stays text if DuckDB's does, or if it has a zone or a fraction.
`14-01-2026` stays a date, which is printed with its year first, as in DuckDB.

The first attempt kept the type, and carried the file's text beside the value to each cast. It passed its tests, and was dropped:
the text of a value then differs from that of its stored copy, which is how [offsets doubled rows](json-offset-merge-doubles-rows.md).

The second, 845341de, compared the text with constants as a time. That [lost rows](nested-time-reload-loses-rows.md), and is undone.

**Cost:** such a time [is compared as text](nested-json-time-is-text.md), as in 0.4.0.
