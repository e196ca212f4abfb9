# A variable took no interval from a query

- **Harm:** unjust failure
- **Found by:** an independent tester (a model), of the design, and one of Spark
- **Test:** `AcceptedClausesTest.aVariableTakesAnyIntervalFromAQuery`

## How it showed
`SET VAR gap = (SELECT max(d) - min(d) …)` failed.

## Cause
The value travels in Parquet, whose interval has no fields, sign or microseconds.

## Fix
An interval travels as its number, at any depth.
