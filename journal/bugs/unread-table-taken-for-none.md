# A restored job added its rows twice if its table could not be read at its submission

- **Harm:** lost data
- **Found by:** the author of the fix, on a lead from reading the code
- **Test:** `RestoredJobTest.aTableThatCannotBeReadAtSubmissionIsNotTakenForNone`

## How it showed

In a test, a job that waited for another was submitted while its table's store failed or refused. After a backup it committed, and the table was deleted and made again. After the restore it committed again.

## Cause

`Targets.versionAt` gave null for any failure, refused keys included, as it does for no table. So the job did not know that [its table had been replaced](restored-job-commits-twice.md).

## Fix

The failure refuses the submission, as it does for a job that waits for none. So such a job now gets 503 while its table's store or catalog is down, and a final refusal if the table is closed or damaged.
