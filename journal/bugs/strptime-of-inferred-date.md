# `try_strptime` of a file's date was null from the 13th on

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of the clients and their answers
- **Test:** `TimesTest.strptimeReadsAFilesDateOnAnyDayOfTheMonth`

## How it showed

`try_strptime(v, '%m/%d/%Y')` of the JSON string `01/14/2026` was null. DuckDB gives the date.

## Cause

The column was inferred as a date, and printed as `2026-01-14` for the function.

## Fix

A date or a timestamp is taken as it is, if the format is a spelling that inference reads alike. With any other format it is refused, as DuckDB refuses it with all.

The first fix took it whatever the format. A tester (a model) showed that `2026/03/04` by `%Y/%d/%m` then gave the 4th of March.
