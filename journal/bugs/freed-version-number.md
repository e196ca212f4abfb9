# A late commit took a freed number, and nobody read it

- **Harm:** lost data
- **Found by:** an independent tester (a model), leads
- **Test:** `IcebergFolderTest.aVersionThatTakesAFreedNumberIsCommittedAgain`

## How it showed

Others committed and cleaned up while a version was on its way, and the hint's write was refused. The job succeeded.

## Cause

Only the hint's condition could show a higher version.

## Fix

A commit at a path succeeds only if a second look finds the job in the highest version.
