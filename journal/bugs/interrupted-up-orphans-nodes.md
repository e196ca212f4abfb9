# After `up` was stopped, `down` left nodes running

- **Harm:** misleads
- **Found by:** an independent tester (a model), operating
- **Test:** `OperatingTest.nodesThatUpHadNoTimeToWriteDownAreStillItsOwn`

## How it showed
`up` got SIGTERM as it started nodes. `down` exited with 0 and left them, and every later `up` failed on their ports.

## Cause
Their ids were written only after the last had started.

## Fix
`up` and `down` find the nodes among the machine's processes, by their working folder, and trust no file. Having each node write
its own id would still leave a moment before it had.
