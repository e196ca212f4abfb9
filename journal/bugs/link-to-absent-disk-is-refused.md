# A path through a link to an absent disk got 403

- **Harm:** misleads
- **Found by:** the author of the fix of `container-remount`, by reasoning, and an independent tester (a model)
- **Test:** `LateMountTest.aPathThroughALinkToAMissingDiskIsNotRefusedForGood`

## How it showed

With a known disk unmounted, a submission whose output or table had a link to it in its path was refused for good. One that named the disk itself got 503.

## Cause

`PathGuard` refuses a link that leads nowhere, and ran before any disk was judged.

## Fix

If it refuses a path whose links lead into the sender's grants, it is asked again with that place's disks held. A team learns nothing of other places, and a broken link on a disk that is there still gets 403.
