# A job that never ran can end as `OUTCOME_UNKNOWN`

- **Harm:** misleads
- **Found by:** the author of the fix of `restored-cancel-passes-failed-look`, by reasoning
- **Test:** `RestoredJobTest.aJobThatNeverRanHasAKnownOutcome`

## How it showed

In a test, every coordinator lost its disk while a job waited for another. It was cancelled while its output's store was down, or its upstream job was cancelled while looks were refused.
It ended as `OUTCOME_UNKNOWN`, though the first promise allows that only after a lost reply and someone else's act.

## Cause

Any job that is older than such a generation may have published since a backup, and only a look tells. [A cancel](restored-cancel-passes-failed-look.md) and [a failure](restored-job-fails-on-refused-look.md) wait about 20 s for one.

## Fix

A job whose [trail](../trails.md) has no forgotten commit needs no look. It is still unknown if the trail is out of reach too (`local-restart-doubts-job`).

The rule of 0.3.0 reported jobs that had published as cancelled or failed, which is worse. To wait for the look without limit would leave a job whose output is closed for good with no way to end.
