# After a lost reply, a job added its rows to a table that had been rebuilt from them

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying to break [the rule for restores](../restores.md)
- **Test:** `CatalogCommitTest.norAreItsRowsAddedToOneThatAnotherJobHasRebuiltFromThem`

## How it showed
An append created a table in a catalog, and the reply was lost. Before it looked, the table was dropped, and another job of the pool rebuilt it from a copy. The first job added its rows again.

## Cause
It took the other job for the winner of a race to create the table. Version 0.3.0 did so for any writer.

## Fix
The job's note names the table that it made. If that table has left the job's own name, it may have been published, and the outcome is unknown.
A job that drops its table after a lost race notes that first.
