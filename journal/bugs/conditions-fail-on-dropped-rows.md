# A condition failed on a row that its join removes

- **Harm:** unjust failure
- **Found by:** an independent tester (a model), who reviewed the design of 0.4.0
- **Test:** `GuardsTest.aConditionDoesNotFailOnARowThatTheJoinDrops`, and the last line of `cases/times.sql`

## How it showed

`lpad` with an empty padding, `LIKE` with a last escape, `FAILFAST`, and parts of an infinite date failed in a filter that had moved below a join.

## Cause

`Failures` did not know that these can reject a value, and took a lambda's parameter for a constant pattern. `TRY` did not catch the code of
`FAILFAST`.

## Fix

Every kernel that throws for a value was compared with the list, which now has those that were missing. Functions of dates are not listed, since that
would change the plans of ordinary filters: they give DuckDB's null or infinity. The difference of an infinite time, and its cast to `TIME`, still
fail, as an overflow does.
