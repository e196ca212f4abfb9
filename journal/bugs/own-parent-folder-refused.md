# One machine's own `/mnt` was taken for a shared disk

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the fixes to mounts and commits
- **Test:** `KnownDisksTest.aFolderOfMountPointsMayBeEachMachinesOwn`

## How it showed
Every coordinator had the same two disks below its own `/mnt`. A table that spanned them got 503 from all but the first. The fix of `bare-mount-point-is-empty-table` had caused this.

## Cause
The files on the disks counted as the parent's, so its inode was required of every node.

## Fix
Such a parent is noted as having no file of its own, and any folder will do for it that has one of the known disks below it. It is still noted, since it may be a
shared disk too. A node that lacked that one would take the missing mount points for removed ones.
