# A restore brought back coordinators that had been removed

- **Harm:** pool down
- **Found by:** an independent tester (a model), operator's tools
- **Test:** `JoiningTest.aRestoreKeepsTheListOfAPoolThatHasShrunkBack`, `JoiningTest.aStaleFileOnAnEmptyFolderShrinksNoPoolThatRuns`

## How it showed
A pool grew from one coordinator to three, was backed up, and shrank to the one again. After a restore it followed the backup's
list, and never had a leader.

## Cause
The backup recorded the list of one as replaced, so [the file was taken for a stale one](retired-coordinator-returns.md).

## Fix
A member on an empty folder, whose list was once replaced and only removes members, looks at the others' Raft ports for 5 s. A
restore stops them all, so if none runs, the list takes effect. A list that adds a member already came in with that member.

Such a start takes 5 s longer. A file that really is stale, on an emptied folder, while no other coordinator can be reached, looks
the same and shrinks the pool to that earlier list. No job is lost by that.
