# An expiry under load left files that no snapshot names

- **Harm:** wasted space
- **Found by:** an independent tester (a model), as a lead
- **Test:** `RacingTagsTest.aFileThatIsPinnedDuringTheCommitIsSweptOnceItsReaderHasEnded` and `theReplyStandsForTheVersionAfterIt`

## How it showed
After expiries under load, 28 data files stayed. That run was not repeated, so its causes were only read.

## Cause
Files that a job pinned during the commit were spared, and nothing came back for them. And since the fix of `expiry-takes-racing-tag`, any commit just after the expiry's kept all files if the metadata files could not be read, as the test server's cannot.

## Fix
The script's sweep deletes them once their readers have ended, under the same rules as the statement. The catalog's reply stands for the version that it made.
Files still stay if the metadata cannot be read after a lost reply or in a sweep, or after 100 later commits.
