# All statements of a script had one clock

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of the manual
- **Test:** `AcceptedClausesTest.eachStatementHasTheClockOfItsTurn`

## How it showed
Two rows of a status table had the same time, so the latest was the first.

## Cause
Each statement was bound with the time of submission.

## Fix
It is bound with the time of its turn, which its logged plan then holds.

That let `now()` in a cached view move on, where Spark keeps the rows. A comparison with Spark showed it, and a cached view now keeps the clock of its `CACHE`. So do the views in it, after a tester emptied a table through one.
