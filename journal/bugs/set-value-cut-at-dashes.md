# `SET a=eu--07` set `eu`

- **Harm:** wrong answer
- **Found by:** the author of the fix, on a lead from [a connection's settings](connection-settings-pasted-into-sql.md)
- **Test:** `SettingValuesTest`

## How it showed
`SET a=eu--07`, and then `SELECT "${a}"`, gave `eu`. Spark 4.1 keeps `eu--07`, and a glob such as `/d/*.csv` too.

## Cause
Spark takes the rest of the statement as the value. Daybreak ended it at its last token, before any comment.

## Fix
Within a value, `--` or `/*` that touches the text before it begins no comment. A semicolon after it still ends the statement.
A comment that stands apart at a value's end is still left out, though Spark keeps that too: `SET day = 2026-01-31 -- today` works in 0.4.0, and means nothing useful in Spark.
