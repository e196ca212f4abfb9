# A retired coordinator put its old list back in force

- **Harm:** pool down
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `JoiningTest.noStaleFileBringsAnOldListBack`, `JoiningTest.aPoolGrowsAndShrinksBackThoughItsFirstMembersRanAllAlong`

## How it showed
Two coordinators were replaced. One of the old machines booted with its old file, and the new ones were shut out for good.

## Cause
Any list that differed from the witness's began a generation, at every start.

## Fix
A coordinator notes the list that it started with, and only another one takes effect. With no note, a list takes effect only from
an empty disk, and not if the node is a member and the state records that list as replaced.

The note alone made a pool of three that had grown to five unable to shrink back, since its first members had never started with
five. So a coordinator that follows a new list also reads its file until that has the list, and then notes it.
