# Jobs fail instead of waiting when a link in their table leads to a disk that is away

- **Harm:** misleads
- **Found by:** an independent tester (a model), trying the later fixes to the coordinator
- **Test:** `RemountTest.aTableWithALinkToTheDiskIsNeitherPinnedNorFailedWithoutIt`, `KnownDisksTest.onlyLinksThatATeamsListingWouldFollowNeedTheirDisks`

## How it showed
A table's folder held a link to a known disk. With the disk away for 20 s, a pinned job failed as `INPUT_CHANGED`, one that pinned meanwhile as `ACCESS_DENIED`, and submissions got 403, not 503. Jobs on the disk itself waited and succeeded.

## Cause
f89a336e is incomplete. `Staging.someInputs` names only the first file of each table, not the missing one, and `PathGuard` refuses the dangling link before any disk is judged.

## Fix

Before it pins a table, and when no worker finds a file, the leader looks for the links that the listing would follow, and holds the disks that they lead to
as it holds the table's own. It enters no folder outside the team's grants. A link that leads nowhere on a disk that is there is still refused.

To judge only the link that `PathGuard` refuses would have missed [a link to the mount point itself](link-to-bare-mount-point-drops-rows.md).
The earlier test of `PathGuard` alone is replaced, since the guard rightly still refuses.

It costs a second walk over a local table's folders. An output whose own path passes through such a link was [a bug of its own](link-to-absent-disk-is-refused.md).
