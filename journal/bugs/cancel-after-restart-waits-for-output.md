# After a restart, a cancel of an older job waited without limit for a look at its output

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the later fixes to the coordinator
- **Test:** `CancelAfterRestartTest.aCancelDoesNotWaitForAnOutputThatHangs`, `aJobDoesNotPublishWhileItsCancelWaits`, `aJobGoesOnOnceItsCancelIsRefused`

## How it showed
After a plain restart, with calls to a job's output hanging, its cancel got no answer in 30 s. Sixteen such looks took all of the team's turns, so the cancel of a job with a healthy output was held too, and that job published. Jobs submitted after the restart were cancelled at once under the same fault.

## Cause
A regression from 684cb07b. A restart cannot be told from a copy that was put back, so `JobRun` looks for the output of every job older than the process before it cancels it. The cancel is held with no time limit, and nothing stops the job meanwhile.

## Fix
A decision to commit waits behind any cancel that is held, so the cancel wins as it would have without the look. The decision is kept and not
dropped, since the cancel may yet be refused. The answer about an undecided upload used to let such a cancel go before the look, and no longer does
(`anUploadThatIsDroppedMeanwhileIsNoLook`).

Unless the pool is known to have been restored, a cancel waits 10 s at most. After a restore it waits longer, and then
[the outcome is unknown](restored-cancel-passes-failed-look.md). The cost: where a copy was put back unnoticed, and the look takes over 10 s, a job can be cancelled with its output in place.
