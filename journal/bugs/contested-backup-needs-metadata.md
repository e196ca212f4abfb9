# A backup that ends with a contested generation is refused without its metadata

- **Harm:** pool down
- **Found by:** an independent tester (a model), reading the witness
- **Test:** `WitnessTest.aCopyThatEndsWithAContestedFoundingIsRestored`, and the two tests of a contest in `JoiningTest`

## How it showed

By reading, and then in a test: two coordinators offer a new generation under one number, and the pool is stopped before any leader writes the next testimony.
A copy of that bucket without metadata is refused with "no metadata says which object".

## Cause

Only the next testimony [tells which content won](state-backup-unreadable.md), and there is none.

## Fix

A coordinator whose folder has one contender's generation knows that it won, and goes on in it. So intact folders still bring such a backup up to date.
Any other joins none of them. It founds a generation above them all, from the contender with the longest job log: a founding adds nothing to the log, and an old leader's testimony only what was committed.
A wrong guess between lists of members gives one that the operator had asked for. Joining a guess was not built: members could guess differently, and a folder of the winner would be refused as newer than the state.
It costs one more look at the store as a coordinator joins.
