# An aggregate of the outer query was computed in the subquery

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `ExpectedRowsTest.keysAndNamesMeanWhatTheQueryWrote`

## How it showed

`SELECT (SELECT count(*) FILTER (WHERE x > 8)) FROM t` gave a row for each row of `t`.

## Cause

The refusal looked only at the arguments, and gave up if one had a subquery.

## Fix

It judges the inputs of the arguments, `FILTER` and `ORDER BY` together.
