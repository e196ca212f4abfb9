# `max` of a column of parameters took 9 over 10

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the fixes to SQL and files
- **Test:** `DigitParametersTest.aColumnOfParametersIsNotOrderedAsTextInSilence`

## How it showed

With 9 and 10, `max(v)` over `VALUES ($a), ($b)` was 9. `ORDER BY`, windows, `arg_max` and ordered aggregates had the same order,
and so had `max` over a union of a column and a parameter.

## Cause

Two parameters were checked only as operands of one call. The keys of aggregates and the output's own order were not checked at all.

## Fix

Every key that orders is checked, and the job fails as it does for `$a < $b`. Failing whenever a column may hold both was rejected:
`max(quota) … GROUP BY region` over a lookup list never compares them. So a window tests the rows that really meet.

That window costs a sort, only in a query that orders such a column and whose parameters have two orders. A cast avoids it.
An aggregate's check is in its argument: as a filter it also failed `NOT IN`, whose summary has a `min` and a `max` that nothing reads.
Beside other text it holds only in a group that has the parameter, which takes a window too: without that, a subquery's one value `10` failed under `coalesce(x, $m)`.
`any_value`, `= ALL`, `<> ANY` and several `string_agg`s with no order use the order of values, and need the cast too.
