# A remount during a listing dropped a disk's rows

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the fixes to mounts and commits
- **Test:** `RemountTest.aListingThatMayHavePassedTheBareMountPointIsNotBelieved`

## How it showed
A table had a disk below it, which was away for 30 ms. A count succeeded without that disk's rows.

## Cause
The listing passed the bare mount point between the two looks at the disk.

## Fix
Pinning holds every known disk that its tables reach, as [a commit does](remount-breaks-table.md). A submission that meets a remount gets 503.
