# A commit failed the jobs that read its table

- **Harm:** unjust failure
- **Found by:** an independent tester (a model), of the part "tables"
- **Test:** `FolderRacesTest.aHintThatIsReplacedAsItIsReadIsReadAgain`

## How it showed
On a file system, statements failed with "version-hint.text was replaced or deleted after the job pinned it".

## Cause
A small file is read, and then checked to be the one at the judged path. A replacement in between counted as a changed input.

## Fix
The file is read again. So is the folder, if a version vanishes during a look.
