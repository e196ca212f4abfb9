# A folder that is made where a mount point was removed still blocks jobs

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the later fixes to the coordinator
- **Test:** `KnownDisksTest.aMountPointThatWasRemovedAndMadeAgainUnaskedIsAPlainFolder`, `aDiskThatTheAutomounterCannotMountIsNotForgotten`, `inAFolderOfMountPointsOnlyANodeThatHadOneTakesItForRemoved`

## How it showed

After `rmdir`, a pause and `mkdir`, jobs there still got 503.

## Cause

A disk is forgotten only when a job asks about it while its mount point is absent.

## Fix

Each coordinator looks for removed mount points once a second. One that is removed and made again within that second, or while the pool is down, looks like
a new machine's bare one, and needs `disks` deleted.

Since no job need ask now, the sign of removal is stricter. It does not count under an automounter, which removes mount points itself, or where the mount is
only hidden. In a folder that holds nothing but mount points it counts only on a node that has had that one, as cloned machines' own folders have equal inodes.
The automounter is tested with a table of mounts only.
