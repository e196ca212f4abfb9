# A restored job published again, or was reported cancelled, though the store could tell that it had published

- **Harm:** wrong answer
- **Found by:** a reader (a model) of the manual, which admitted both
- **Test:** `RestoredJobTest.anObjectThatWasConsumedIsNotPublishedAgainIfAVersionIsKept`, `PutBackTest.aJobIsCancelledOnlyIfItSurelyPublishedNothing`

## How it showed
A job published after a backup, and a reader took the object away. After the restore the job published it again, though the bucket had kept the first version.
After images of the disks were put back, a job whose table had been dropped, or whose output was out of reach for 10 s, was reported cancelled though it had published.

## Cause
A job looked for its output only before it failed or was cancelled. After what looked like a restart, a look that showed nothing counted as proof.

## Fix
After any cold start a job [looks first, and needs proof](../restores.md).
