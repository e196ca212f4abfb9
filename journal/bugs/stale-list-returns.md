# A coordinator that had missed two changes of the list put the first back

- **Harm:** pool down
- **Found by:** an independent tester (a model), core
- **Test:** `JoiningTest.norDoesOneThatItsCoordinatorHasNeverRunWith`

## How it showed
A stopped coordinator's file got one change of the list, and its machine was off for the next. When it started, it shut out the two that were running.

## Cause
[A list was news](retired-coordinator-returns.md) if the coordinator had not run with it, even if the pool had, and had replaced it since.

## Fix
A list that has been replaced is news only to a coordinator that has noted the one in force. To go back to an earlier list on purpose, restart such a one.
