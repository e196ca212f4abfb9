# After a restart, a cancel of an older job waits without limit for a look at its output

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the later fixes to the coordinator
- **Test:** `CancelAfterRestartTest.aCancelDoesNotWaitForAnOutputThatHangs`
- **Open:** not tried

## How it showed
After a plain restart, with calls to a job's output hanging, its cancel got no answer in 30 s. Sixteen such looks took all of the team's turns, so the cancel of a job with a healthy output was held too, and that job published. Jobs submitted after the restart were cancelled at once under the same fault.

## Cause
A regression from 684cb07b. A restart cannot be told from a copy that was put back, so `JobRun` looks for the output of every job older than the process before it cancels it. The cancel is held with no time limit, and nothing stops the job meanwhile.

## Fix
None yet. An untried idea: let a held cancel go after a few seconds unless the job may have been restored, and decide no commit while one is held. The test covers the unanswered cancel, not the job that publishes.
