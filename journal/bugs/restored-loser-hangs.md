# A restored statement that had lost its race stood still

- **Harm:** a long wait that could not be cancelled
- **Found by:** an independent tester (a model), of the promises
- **Test:** `ForgottenCommitsTest.aLoserWhoseFilesWereSweptWaitsForNoLateRequest`

## How it showed

An `UPDATE` was committing at the backup. It then lost its race, and its files were swept. After the restore its script stayed running, and a cancellation got 503. So it was in 0.4.0.

## Cause

`TableCommit` missed the files before it saw the conflict. Missing files do not stop an earlier leader's request, so it waited 15 minutes for that. A conflict does stop it.

## Fix

If the table's history rules out a commit, an inherited one looks for a conflict first. The files are still checked before anything is sent.
A job that has lost its files with no conflict waits as before, and each of its tries now writes manifests, which its sweep deletes.
