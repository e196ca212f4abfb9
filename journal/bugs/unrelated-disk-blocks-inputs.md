# An unmounted disk held up jobs that could not read it

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the fixes to mounts and commits
- **Test:** `KnownDisksTest.aDiskThatNoNameCanReachIsNotMissed`

## How it showed

With `lake/archive` unmounted, jobs over `lake/top.csv` and `lake/*.csv` got 503.

## Cause

The fix of `bare-mount-point-is-empty-table` required every disk below a file's folder, or below the start of a glob.

## Fix

A file needs only the disks above it, and a glob those that it can reach.
