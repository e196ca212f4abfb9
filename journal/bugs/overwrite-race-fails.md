# A job that was accepted just as its output's last job ended failed as `OUTPUT_EXISTS`

- **Harm:** never ends
- **Found by:** an independent tester (a model), core and promises
- **Test:** `OutboxTest.aSubmissionIsJudgedByALogThatHasEveryEarlierEnd`

## How it showed

With no fault, 16 clients overwrote one key and tried again after each 409. Of 32 accepted jobs, 7 failed, and were told to use `--overwrite`, which they had.

## Cause

A submission is prepared again if a job has published its output meanwhile. That was judged before the batch was applied, so an end earlier in the same batch went unseen,
and the new job kept the ETag from before that publication.

## Fix

A batch that has an end stops before the next submission. Where ends and submissions alternate, that costs more rounds of the log.
A tester saw bursts of jobs on a slow `state` take 18 to 33% longer than on 0.2.0, in three single comparisons on a busy machine; this may be why.
