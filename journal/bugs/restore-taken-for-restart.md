# A restore by the manual was taken for a restart, and a job added its rows twice

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), operator's tools
- **Test:** `TableGenerationsTest.aRestoreIsSeenThoughTheFirstToStartWasAwayAtTheBackup`

## How it showed
One coordinator had been down since the backup's generation began, and was started first in the restore. An append that had committed since the backup, to a
table that had been rewritten and had its snapshots expired, committed again.

## Cause
The witness had no mark for that coordinator, so its empty folder was good for the backup's generation. When another then began the next, it vouched that
there had been no restore, as a member of the last.

## Fix
A coordinator that starts on an empty folder while no other runs notes that every job so far may have been restored, as [one on a copy](copied-folder-appends-twice.md)
does, and so vouches for no more than that. To let only those vouch who had seen a leader would have missed a backup of a generation that has no marks yet.
It costs such a start one connection to each member and one read. One that happens to find all the others between generations takes that for a restore.
