# A table's commit that had no room could not be given up

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the fixes to mounts and commits
- **Test:** `HopelessCommitTest.aTableWithNoRoomWaitsForSomeOrForACancellation`

## How it showed
A disk had room for a job's data file, but not for its manifest. The job stayed `committing`, and every cancellation lost.

## Cause
A local write that failed counted as one that might have had an effect, even before the file had its name.

## Fix
A lack of room to stage a file leaves no doubt. (The first fix said so of any failure, against `ObjectStoresTest`.) A full disk then declines the commit, as a refusal does. The job tries again until there is room, and after 20 s a cancellation makes it fail as `DISK_FULL`.
