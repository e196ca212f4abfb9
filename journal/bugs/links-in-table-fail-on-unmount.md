# Jobs fail instead of waiting when a link in their table leads to a disk that is away

- **Harm:** misleads
- **Found by:** an independent tester (a model), trying the later fixes to the coordinator
- **Test:** `LinkToAbsentDiskTest.theLinkIsNotRefusedForGood`
- **Open:** not tried

## How it showed
A table's folder held a link to a known disk. With the disk away for 20 s, a pinned job failed as `INPUT_CHANGED`, one that pinned meanwhile as `ACCESS_DENIED`, and submissions got 403, not 503. Jobs on the disk itself waited and succeeded.

## Cause
f89a336e is incomplete. `Staging.someInputs` names only the first file of each table, not the missing one, and `PathGuard` refuses the dangling link before any disk is judged.

## Fix
None yet. The test shows only the refusal by `PathGuard`, with no real mount. A link that leads nowhere on a disk that is present must stay an error, so a fix that judges the disk before it asks the guard needs a test at that level instead.
