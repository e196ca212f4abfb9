# `try_strptime` of a file's date was null from the 13th on

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of the clients and their answers
- **Test:** `TimesTest.strptimeNeverIgnoresItsFormat`

## How it showed

`try_strptime(v, '%m/%d/%Y')` of the JSON string `01/14/2026` was null. DuckDB gives the date.

## Cause

The column was inferred as a date, and printed as `2026-01-14` for the function.

## Fix

A date or a timestamp is taken as it is, if the format goes from year to month to day. With any other that its text may have had, it is refused, as DuckDB refuses it with all.

The first fix took it whatever the format. A tester (a model) showed that `2026/03/04` by `%Y/%d/%m` then gave the 4th of March.
The second still took the year last, where the inferred order may not be the format's, and another tester found day and month swapped. So the first case is now refused, and the message says to declare the column.
