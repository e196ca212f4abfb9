# A disk that was away for a moment failed its readers

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the fixes to mounts and commits
- **Test:** `RemountTest.aReaderWaitsForItsDiskAndFailsOnlyIfItsFileIsNotThere`, `aJobThatIsCancelledMeanwhileIsSweptOnceTheDiskIsBack`; `KnownDisksTest.aLinkIntoADiskThatIsMissingIsFollowed`

## How it showed
A known disk was unmounted from every node for 20 s. A job that had pinned a file there failed as `INPUT_CHANGED`, and one that pinned through a link as
`ACCESS_DENIED`. One that was cancelled left its upload.

## Cause
Once no worker found a file, nobody asked whether its disk was there. A link that led nowhere was not followed to its disk. Sweeps did not look at the disk.

## Fix
When no worker finds a file, the leader looks at the job's disks, and waits while one is missing. The stage then runs again. It fails its job the second time
that the disks are all there, since one may have come back just before the first look. So a file that was deleted is sought twice on each worker, and two remounts
that both end before the leader looks still fail a stage.

Links that lead nowhere are followed. A sweep waits for its disk, and deposes no leader for it.
