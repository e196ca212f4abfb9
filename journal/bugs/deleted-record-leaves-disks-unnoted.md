# After `disks` was deleted, the other disks were not noted again

- **Harm:** lost data
- **Found by:** the author of the fix of `container-remount`
- **Test:** `KnownDisksTest.theDisksAreNotedAgainOnceTheRecordIsDeleted`

## How it showed

It was found by reading. The manual's step for one disk that has gone left every other unknown until a job used it, so that [its bare mount point could take an output](unnoted-disk-loses-output.md).

## Cause

A coordinator noted each mount once.

## Fix

It notes them again whenever the record or the mount has changed. It costs a read of the record every 30 s, on coordinators that have a disk among the allowed folders.
