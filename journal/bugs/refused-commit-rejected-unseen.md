# A job failed though a copy of its commit had landed

- **Harm:** misleads
- **Found by:** an independent tester (a model), of the fixes to stores and tables
- **Test:** `TableCommitTest.aRefusedCommitIsNotRejectedUnseen`

## How it showed

By reading, and then in the test: a proxy sends a commit twice and passes on the conflict, and the next look at the table fails. An append also failed if the version that it had listed was cleaned up.

## Cause

A conflict left no doubt, so a user's error in the next look rejected the job.

## Fix

A sent commit is in doubt until the table has been seen. A file that has gone makes the commit look again, up to ten times.
