# A slash in a glob did not always ask for a folder

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), connectors
- **Test:** `ListingTest.aSlashInAGlobAsksForAFolder`

## How it showed

`x**/a.csv` read `xa.csv`, and `*/` read the files beside the folders.

## Cause

Every `**/` could stand for nothing, and a last slash was dropped.

## Fix

Only a `**` that is a whole name may stand for no folder, and a last slash matches folders alone.
