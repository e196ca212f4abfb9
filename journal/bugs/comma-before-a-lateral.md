# Tables before a comma took part in a later join

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `ExpectedRowsTest.clausesAreHonouredOrRefused`

## How it showed

In `FROM t, unnest(…) v NATURAL JOIN u`, the columns of `t` were matched too, and a `RIGHT JOIN` kept an unmatched row once, not once for each row of `t`.

## Cause

A lateral item draws the tables before it into the left side.

## Fix

Their columns are kept out of `USING` and `NATURAL`, and a later `RIGHT` or `FULL` join is refused.
