# A nested JSON time is spelt anew when it is cast to text

- **Harm:** a wrong answer
- **Found by:** an independent tester (a model), clients
- **Test:** none
- **Open:** no fix has landed

## How it showed

`"2026-01-14T23:00:00.120Z"` in a struct gives `2026-01-14 23:00:00.12+00` as `VARCHAR`, so a `MERGE` on it doubles the row. DuckDB and 0.4.0 keep the text.

## Cause

Not confirmed: nested times are now inferred, and only a column keeps its text.
