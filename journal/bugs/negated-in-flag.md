# `NOT` of a column that held `x IN (subquery)` kept rows whose test was null

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of Spark's dialect in 0.4.0
- **Test:** `SparkChangesTest`, with `spark/rules.txt` and `spark/flags.txt`

## How it showed

`SELECT … FROM (SELECT id IN (SELECT …) AS known …) WHERE NOT known` kept a null id, which neither Spark nor the standard does.

## Cause

Spark turns that null to false, but only after its optimizer has brought each `NOT` to the test. The binder did so at once.

## Fix

This has since been [replaced](flag-cancels-too-much.md).

Such a flag has a negation of its own, which travels beside it as a hidden column (`Negations`).

A tester (a model) broke the first version. It did not note the way back, so a flag that was negated twice was true for a null, and a `DELETE` took that row.
It also passed windows, `LIMIT` and a join's select list, which Spark's `NOT` does not.

A grouping stayed open (`not-misses-in-flag`): Spark filters below it, which changes the groups, and no column beside the flag can give that.
`NegatedFilters` now moves such a filter down the bound plan, past the keys of groups and windows, and leaves it there only if a `NOT` has reached an `IN`.
The standard's null would be far simpler, and agrees with Spark wherever the filter gets through. It was not taken, since Spark shows and groups the flag as false everywhere else.

Two more of Spark's steps decide what a `NOT` meets, and are followed: it drops a `LIMIT` that `VALUES` or `range` cannot reach, and it sees that an `OR` which begins `flag OR NOT flag` is true.
It does not see that with another term between them. A `WITH` query that a filter is moved into is computed again for that use.

Within a correlated subquery that gives a value, Spark's `NOT` gets through beside `sum` and `n = y`, but not beside `count(*)` or `n >= y`. That is not followed: Daybreak gives the standard's answer in all three.
