# A remount during a commit left a table unreadable

- **Harm:** lost data
- **Found by:** an independent tester (a model), trying the fixes to mounts and commits
- **Test:** `RemountTest.whicheverCallMeetsTheBareMountPointTheTableIsWhole`

## How it showed
The leader wrote a manifest below the bare mount point, and the version on the disk that had come back. The job succeeded.

## Cause
The disk was looked at only before and after the whole call.

## Fix
A call keeps the top folder of each of its disks open. A plain unmount then fails, and a mount after a lazy one gets another id. That id is compared before each
write or delete of a table's, and at the call's end, whatever its result. Sweeps do the same. To look for the manifests before the version's write would only have moved the window.

It costs a read of the mount table for each such file, and `umount` can find the disk busy. A write that meets the bare mount point still leaves its file there.
