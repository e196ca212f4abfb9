# A new coordinator that started before `state` was mounted founded a pool of its own

- **Harm:** pool down
- **Found by:** an independent tester (a model), of the fixes to the leader
- **Test:** `WitnessTest.aGenerationThatWasFoundedBelowABareMountPointIsOverOnceTheStateIsMounted`
- **Open:** no fix has been tried

## How it showed

A replaced coordinator started on an empty folder, seconds before its local `state` was mounted. It stayed in a generation of its own, so the loss of one more coordinator stopped the pool.
Restarted, it exits with 2 and blames an old backup. In 0.2.0 a restart mended it: the refusal came with the fix of `restored-state-erases-disks`.

## Cause

An empty folder and an empty disk pass for a first start. `Witness.isOver` compares only the numbers of generations, and `RaftDisk` counts the stray log as ahead although it never took an entry.

## Fix

None yet. Comparing groups in `isOver` is not enough, since the disk would then be refused: a log that never took an entry must not count as ahead.
