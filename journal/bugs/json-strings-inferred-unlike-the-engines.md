# JSON strings got other types than the dialect's engine gives

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of clients and SQL
- **Test:** `FileMeaningsTest`: `anEmptyString…` (two tests) and `nestedTimesWithOffsets…`

## How it showed

In Spark's dialect, one `""` among nested numbers made them text, so `max` of 9 and 10 was 9. In DuckDB's, `""` in a column of dates became null, and a nested
`2026-01-05T23:30:00-05:00` became an instant, whose date was the next day. The first and the last came with [the inference of nested values](nested-values-lose-doubts.md).

## Cause

A field and a column each had a rule for blank strings. A field was typed as a column is, on the wrong guess that DuckDB infers all that Daybreak does.

## Fix

`TextValues` notes blank strings for both. Seventeen spellings of times were put to DuckDB 1.5.1. A field stays text where DuckDB's does and a type would move its day or its parts.
A column with offsets is still `TIMESTAMPTZ`, as the manual has always said.

The first version listed the spellings that stay text, and a second tester (a model) found `2026/01/14` missing. It now lists those that do not.
It also gave Spark a case for numbers, and so missed `""` among objects. Spark's sample now passes over that string, as over null.
