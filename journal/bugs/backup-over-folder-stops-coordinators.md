# Coordinators exited with 2 at every start after a backup was unpacked over their folders

- **Harm:** pool down
- **Found by:** an independent tester (a model), operating
- **Test:** `JoiningTest.aBackupThatIsUnpackedOverTheFoldersIsADamagedDisk`

## How it showed
Each folder had two open segments. Every coordinator exited with the code that is never retried.

## Cause
The check of the disk looked for gaps and not for overlaps, and what Ratis then threw was taken for a wrong configuration.

## Fix
Overlapping segments, and a term that is older than the log, are damage. So is any other failure of Ratis to load a log that has
segments. A new log that does not load, or a port that is taken, begins no generation, or each restart would begin another.
