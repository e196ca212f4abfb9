# NOT IN of several columns tried every pair

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `JoinKeysTest.rowsWithoutNullsAreNotComparedWithEveryRow`, `aRowIsUnknownIfSomeRowDiffersInNoKnownValue`

## How it showed

`(id, day) NOT IN (SELECT …)`, with a million rows a side and no null, did not end.

## Cause

The test for "unknown" was one join, on `coalesce(x = y, true)` for each column.

## Fix

`UnknownRows` makes a keyed search for each set of columns that may be known: three for two columns, and seven for three. For more columns, or a correlated subquery, it makes two: for the inner rows that have a null, and for the outer ones. Only those rows then meet every row. Each search reads the subquery again.
