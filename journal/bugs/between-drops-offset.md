# `BETWEEN` dropped the offset of a text

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of the connectors
- **Test:** `SqlCasesTest` with `cases/times.sql`

## How it showed
`t BETWEEN '2026-01-01T11:00:00+02:00' AND now()` missed a row of 10:00. 0.4.0 was right.

## Cause
Text had come to lose its offset as a `TIMESTAMP`, as in DuckDB. But it took the common type of the three only if a `DATE` was among them.

## Fix
It does so whenever the other two are times of different types.
