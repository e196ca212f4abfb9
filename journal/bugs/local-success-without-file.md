# A failed link and a chmod gave success with no output

- **Harm:** lost data
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `LocalOutputFaultsTest.aNamingThatFailedIsNoSuccessWhateverThenHappensToTheFile`, `LocalOutputFaultsTest.aChangedTimeAloneIsNeitherSuccessNorLeaveToPublishAgain`

## How it showed

The output's folder was immutable for a while, and someone ran `chmod -R` there.

## Cause

Any change of the staged file's ctime was taken for proof of a link.

## Fix

The file is published by `renameat2(RENAME_NOREPLACE)`, and the proof is that it has left its try's folder. A try that fails takes its note back. Where that call is lacking, as on NFS, a link serves, the staged name is deleted after it, and until then the proof is the output's inode. A changed time alone, which takes a leader that dies at its link, ends the job as `OUTCOME_UNKNOWN`. Notes of 0.2.0 are judged alike. The count of links is no proof, since a backup by `cp -al` raises it.
