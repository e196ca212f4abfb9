# A key that every file keeps as a range is taken from the outer query

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the last fixes to files
- **Test:** `MisreadTextTest.aKeyThatEveryFileKeepsAsARangeIsNotTheOuterQuerys`

## How it showed

pandas wrote an index `hub` of 1, 2, 3. `hub IN (SELECT hub FROM t)` was then always true, and `UNION ALL BY NAME` gave nulls. With 1, 2, 7 both were right. 0.2.0 does the same.

## Cause

Such an index is only in the footer, and adds no column to the table. So the name means the outer query's column.

## Fix

The index is a column, as it is when its keys are spaced unevenly. `SELECT *` over such tables gains it.
