# A script that had lost a race to create a table held up the other losers

- **Harm:** a long wait, with a false reason
- **Found by:** an independent tester (a model), of the part "promises"
- **Test:** `RerunQueuesTest`

## How it showed
Three scripts began with the same `CREATE TABLE IF NOT EXISTS … AS`. The second loser waited throughout the first one's next statement, which wrote another table. No release had it.

## Cause
A script left its table's queue only when it was about to bind a later statement. The repeat had nothing to do, so one binding went on to the next.

## Fix
It also leaves when a binding has come to a later statement.
