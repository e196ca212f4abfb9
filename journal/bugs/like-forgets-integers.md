# `CREATE TABLE … LIKE` forgets which decimals are integers

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of the fixes of queries
- **Test:** `AcceptedClausesTest.aTableThatIsLikeAnotherHasItsIntegers`

## How it showed

`n // 2` of 3 was 1.5 in a table that was made like one with a `HUGEINT`.

## Cause

`LIKE` copies Iceberg's columns, and not [the property that marks integers](stored-sum-divides-with-fraction.md).

## Fix

**Open.** None has been tried.
