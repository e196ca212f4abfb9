# `CREATE TABLE … LIKE` forgets which decimals are integers

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of the fixes of queries
- **Test:** `AcceptedClausesTest.aTableThatIsLikeAnotherHasItsIntegers`

## How it showed

`n // 2` of 3 was 1.5 in a table that was made like one with a `HUGEINT`.

## Cause

`LIKE` copies Iceberg's columns, and not [the property that marks integers](stored-sum-divides-with-fraction.md).

## Fix

`LIKE` takes each column's type as it was written, in either dialect. `DESCRIBE` still shows the decimal.

The mark outlives a replacement by Spark that keeps the column's name and `decimal(38, 0)`, since Iceberg keeps properties and field ids. That was read from the code, and is left: the new definition equals the old one.
