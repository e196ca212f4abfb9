# Text with an offset was cast to the wrong day

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), running the manual's caveats
- **Test:** the last lines of `expected/texts.txt`, and `TimesTest.anOffsetInAFileCounts`

## How it showed

`'2026-01-01 23:30:00-06:00'::DATE` gave 2 January. DuckDB, Spark and Daybreak's own `to_date` give the first.

## Cause

Text was moved to UTC whichever type it was read as. Spark's functions had an exception to that rule, and zones in unknown forms had a refusal.

## Fix

A date is the day that the text names. That holds for casts, declared columns and folders, comparisons with a `DATE`, and the calendar's parts of text.
The first fix missed `date_trunc`, `time_bucket`, `strftime` and `date_diff`, which now read the text's own clock too.
The exception and the refusal are gone. A timestamp is still moved to UTC, since dropping its offset would put instants out of order.
