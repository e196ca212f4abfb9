# A leader without the shared mount read its bare mount point as an empty table

- **Harm:** lost data
- **Found by:** the author of the fix of `unmounted-leader-fills-mount-point`
- **Test:** `KnownDisksTest`, `LateMountTest.aLeaderWithoutTheSharedDiskPinsNothingAndHandsOver`

## How it showed

A table with declared columns had no rows if the leader had its folder all the same: the mount point itself, a folder that it had made there for an
output, or any missing folder once stray files lay below the mount point. The job succeeded, and replaced a good output.

## Cause

The leader judged by what it saw, and a bare mount point looks just like an empty folder.

## Fix

The pool remembers. `state/disks` has the inode of each allowed folder, and of each mount point below one, from when a coordinator saw a file there.
Inodes are the same on all nodes, which pinned inputs need already. Another folder in that place is believed if it is on a disk mounted further down,
or at the same depth and changed since: so a folder that is made anew needs no step. Otherwise the leader neither pins, opens nor publishes there, and hands over.

Two designs were dropped. A marker file cannot be written to a read-only disk, and is lost with `rm -r`. Asking the other coordinators fails on one machine
that has rebooted without its disk.

It costs a few `stat` calls for each local table and output, and a read of `state/disks` at most once a second. A disk that has gone for good needs an operator's step.
A disk on which no coordinator has ever seen a file is not known, and only the earlier guard holds there. In a container, whose volume is a mount point even when it is bare,
stray files that are written after the disk was noted pass for a new folder.
