# Files that an expiry had spared stayed if their table was renamed or dropped

- **Harm:** files left behind
- **Found by:** an independent tester (a model)
- **Test:** `RacingTagsTest.aFileThatIsPinnedDuringTheCommitIsSweptOnceItsReaderHasEnded`

## How it showed
A job pinned a snapshot while `expire_snapshots` removed it. The table was renamed before the job ended, and the files were never deleted.

## Cause
Each sweep worked out anew which files were dead, from the table under its old name.

## Fix
An expiry lists them at once, as [a drop does](drop-fails-reader.md), and its sweep needs only that list. Following the table would have taken a search of the whole catalog at each sweep.
