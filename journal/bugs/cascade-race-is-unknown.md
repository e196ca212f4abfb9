# `DROP SCHEMA … CASCADE` gave `OUTCOME_UNKNOWN` if another dropped one of its views

- **Harm:** an unjust failure
- **Found by:** an independent tester (a model), of the part "core"
- **Test:** `DroppedTablesTest.aCascadeRunsAgainIfAnotherDropsItsSecondView`

## How it showed
With no lost reply, the statement stopped half done at a view that had gone since it was bound.

## Cause
All its drops shared one note of whether a request may have acted. So the first one's success was a doubt for the next.

## Fix
Each drop has its own, and the statement is bound again.
