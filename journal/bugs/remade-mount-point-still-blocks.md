# A folder that is made where a mount point was removed still blocks jobs

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the later fixes to the coordinator
- **Test:** `KnownDisksTest.aMountPointThatWasRemovedAndMadeAgainUnaskedIsAPlainFolder`
- **Open:** not tried

## How it showed

After `rmdir`, a pause and `mkdir`, jobs there still got 503.

## Cause

A disk is forgotten only when a job asks about it while its mount point is absent.

## Fix

None yet.
