# A new coordinator that started before `state` was mounted founded a pool of its own

- **Harm:** pool down
- **Found by:** an independent tester (a model), of the fixes to the leader
- **Test:** `LateMountTest.aNewCoordinatorJoinsOnceTheStateIsMounted`, `WitnessTest.aGenerationThatWasFoundedBelowABareMountPointIsOverOnceTheStateIsMounted`

## How it showed

A replaced coordinator started on an empty folder, seconds before its local `state` was mounted. It stayed in a generation of its own, so the loss of one more coordinator stopped the pool.
Restarted, it exits with 2 and blames an old backup. In 0.2.0 a restart mended it: the refusal came with the fix of `restored-state-erases-disks`.

## Cause

An empty folder and an empty disk pass for a first start. `Witness.isOver` compares only the numbers of generations, and `RaftDisk` counts the stray log as ahead although it never took an entry.

## Fix

A first generation is over once a local `state` has another group. A disk that holds only such a generation, and never took an entry in it, is emptied, and joins as a new one.
A log with any entry is kept and refused as before, so a pool's only coordinator, which elects itself, still needs its folder emptied.
A first try asked for a folder with no snapshot, but every member starts with one. It costs a look at `state/owner` with each look at a local `state`, in the first generation.
