# A value after USING gave other digits than Spark

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in 0.5.0
- **Test:** `SparkChangesTest`, with `spark/rules.txt`

## How it showed

`EXECUTE IMMEDIATE 'SELECT 10.0 / :days' USING datediff(…) AS days` gave 1.428571428571 for Spark's 1.428571. A decimal variable was wrong alike.

## Cause

The expression was put in. Spark puts in a numeral of its value, which has only the digits that it shows, and in `ORDER BY` is a position.

## Fix

Every integer and decimal after `USING` is worked out and written as a numeral. A decimal within a nested value is refused.
