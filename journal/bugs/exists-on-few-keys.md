# An EXISTS whose outer side was the smaller tried every pair of each key

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `JoinTest.aRightRowThatHasMatchedIsNotTriedAgain`

## How it showed

`EXISTS (… b.status = a.status AND b.id <> a.id)`, with five statuses and a million rows, did not end.

## Cause

The join is flipped, and the probe stopped only for left rows that had matched.

## Fix

`Unmatched` jumps over right rows that have matched. It belongs to the probe, since tables are shared, and reserves four bytes a row.
