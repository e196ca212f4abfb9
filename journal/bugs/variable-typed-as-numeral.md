# A decimal that was divided by an integer variable lost digits

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of Spark's dialect in 0.4.0
- **Test:** `SparkChangesTest`, with `spark/rules.txt`

## How it showed

`amount / parts * 3000000` gave 999999.00 for 1000000.00, and its type changed with the variable's value.

## Cause

Beside a decimal, Spark gives a numeral just its own digits. The binder did so for every value that it had folded to a constant.

## Fix

`CallBinder.sparksArgument` leaves an integer a literal only if it was written as a numeral.
