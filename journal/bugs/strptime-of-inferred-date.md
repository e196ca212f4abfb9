# `try_strptime` of a file's date was null from the 13th on

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of the clients and their answers
- **Test:** `TimesTest.strptimeReadsAFilesDateOnAnyDayOfTheMonth`

## How it showed

`try_strptime(v, '%m/%d/%Y')` of the JSON string `01/14/2026` was null. DuckDB gives the date.

## Cause

The column was inferred as a date, and printed as `2026-01-14` for the function.

## Fix

A date or a timestamp that does not print in the format is taken as it is, as `date_parse` and `to_date` already did.
