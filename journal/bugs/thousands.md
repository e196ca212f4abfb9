# `1.000` between semicolons was read as 1

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), connectors
- **Test:** `MisreadTextTest.aThousandBetweenSemicolonsIsNotOne`

## How it showed

In a column that was declared INTEGER, 950 and 1.000 summed to 951.

## Cause

The doubt about points between semicolons was raised only for inferred columns.

## Fix

The scan refuses such a value in any column of integers, until `decimal_mark` is declared. A declared DOUBLE or DECIMAL still takes the point as decimal.
