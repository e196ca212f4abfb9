# A `chown` or `chmod` of the coordinators' folders was taken for a restore

- **Harm:** misleads
- **Found by:** an independent tester (a model), trying the fixes to the coordinator
- **Replaced by:** [one rule for every cold start](../restores.md), which has no such guess

## How it showed
The coordinators were stopped, and their files given to the owner that they had, as a container's start may do. An append that had not committed,
and whose table then had snapshots expired, ended as `OUTCOME_UNKNOWN`. In 0.2.0 it succeeded.

## Cause
The [test for a copied folder](copied-folder-appends-twice.md) compared a file's time of last change, which any change of its owner, mode or label moves.

## Fix
It compares the file's time of birth. The file is made anew at each start, so that a backup which is written over it shows too.
The inode's number would not do: ext4 gives a deleted file's number to the next.

Where the file system keeps no time of birth, the time of last change still stands in, since a needless doubt is better than rows that are added twice.
