# A disk that was mounted empty over a marker file was not noted once it was filled

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), the operator's tools
- **Test:** `KnownDisksTest.suchADiskIsNotedOnceAnotherProgramFillsIt`

## How it showed

The pool started with a file `NOT_MOUNTED` in the bare mount point. An empty disk was mounted, filled by another program, and unmounted. A count gave 0 of 2 rows.

## Cause

[An empty disk does not replace that folder's note](stray-file-passes-for-empty-disk.md), yet its mount counted as dealt with.

## Fix

A coordinator looks at such a mount once a second until it has a file. It does so for no other empty disk, since [a stray file on a follower](followers-stray-file-takes-outputs.md) would be believed.
That can still happen to an empty volume that [already passes for a folder with files](bare-volume-passes-for-empty-disk.md).
