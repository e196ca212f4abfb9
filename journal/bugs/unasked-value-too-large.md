# A value that is too large fails a subquery in a row that no outer row asks for

- **Harm:** never ends
- **Found by:** an independent tester (a model), of SQL
- **Test:** `GuardsTest.aListThatNoRowAsksForMayBeTooLong`, expected to fail
- **Open**

## How it showed

`(SELECT max(len(range(z::BIGINT))) FROM o WHERE o.k = c.k)` fails as `LIMIT_EXCEEDED` on a huge `z` whose `k` no `c` has. 0.4.0 answers, since the cast's guard dropped that row.

## Cause

A subquery that gives [faults](../subquery-faults.md) is computed for all rows, and `FAULT` catches only the errors that a value causes.

## Fix

None was built. `LIMIT_EXCEEDED` also stands for a lack of memory, which `TRY` and `FAULT` could meet in different rows, and a value would then be null with no fault.
The limits on one value need an error of their own first.
