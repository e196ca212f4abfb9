# A disk that no job had used was not missed

- **Harm:** lost data
- **Found by:** an independent tester (a model), trying the fixes to mounts and commits
- **Test:** `KnownDisksTest.aDiskThatNoJobHasUsedIsKnown`, `oneNodesSightingDoesNotEraseAnothers`

## How it showed
A leader that lacked the mount put an output below its bare mount point, and counted no rows there. With an empty disk, jobs never ended.

## Cause
Only the allowed folders themselves were noted before their first use, and only if they had a file.

## Fix
Each coordinator reads its mount table once a second, and notes each new mount among the allowed folders, even an empty one. It leaves out those that only `/` allows,
which are one machine's. The record is now replaced on condition, since coordinators that start together would erase each other's notes. Its format is the same.
