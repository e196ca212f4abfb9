# `INTERVAL -'2:30' HOUR TO MINUTE` failed, and so did the least BIGINT `DIV -1` with ANSI off

- **Harm:** unjust failure
- **Found by:** an independent tester (a model), of the edges of Spark's dialect in 0.4.0
- **Test:** `SparkAnswersTest`, with `spark/cases.txt`

## How it showed

The first could not cast `2:30` to a number. The second overflowed, where Spark wraps round.

## Cause

The sign was applied to the text as arithmetic. `DIV` used the checked kernel in both modes.

## Fix

The text takes the sign in. With ANSI off, a division by -1 is a negation that wraps.
