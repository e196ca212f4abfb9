# A deposed leader's drop or expiry could delete files that the next leader's jobs had pinned

- **Harm:** an unjust failure
- **Found by:** an independent tester (a model), of the promises, by reading; shown by the author of the fix
- **Test:** `DroppedTablesTest.aLeaderThatIsDeposedBeforeItsCommitLandsDeletesNoFile`

## How it showed
Only in that test: the leader changes while the statement's commit is on its way.

## Cause
A leader proved that it led before the commit, but not before the deletes. It knows no job that its successor has planned.

## Fix
It proves that again after the look that shows the commit. Whoever pinned those files did so before that look, and so under this leader.
