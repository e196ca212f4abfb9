# Nine lateral items with casts, each reading the two before it, are refused as too large

- **Harm:** never ends
- **Found by:** an independent tester (a model), of SQL
- **Test:** `JoinKeysTest.limitsThatEachReadTheTwoBeforeAreNotRefused`, expected to fail, and `totalsThatEachReadTheTwoBeforeAreNotRefused`
- **Open:** items without a `LIMIT` or a window were mended for small tables

## How it showed

Of 114 random chains, 19 were refused that 0.4.0 answers. It came with [faults](../subquery-faults.md).

## Cause

An item's value and its search each copy the rows before it, so the plan triples where it doubled. `LeanCopies` finds a small origin only for columns of one item.

## Fix

A copy now leaves out the searches of earlier items, whose faults the rows themselves raise. The plan still doubles, so with small lanes nine items need over 2,000 stages.
Rows that break ties are shared whole, though, and the limit counts each use. Counting them once needs every walk of the tree to skip repeats, and was not built.
Pairing the origins of several columns was rejected: on large tables the job would not end.
