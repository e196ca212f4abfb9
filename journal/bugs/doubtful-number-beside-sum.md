# A doubtful `1.200` was compared with a sum of integers

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), reading the binder and the kernels
- **Test:** `DoubtfulTextTest.aNumberOfTwoReadingsIsNotComparedWithASum`

## How it showed

Between semicolons, `n = 1200` was refused for a column with `1.200`. Beside a sum of 1200 it was false, with no error.

## Cause

`DoubtfulColumns` knew a comparison's cast by its type, a decimal of 38 digits. Beside a sum of integers the type is `HUGEINT`.

## Fix

It also knows the flag that [such a cast now has](text-rounded-beside-sum.md). A query's own cast to `HUGEINT` still runs.
