# A job that fitted the pool failed as `DISK_FULL` while one worker was being replaced

- **Harm:** unjust failure
- **Found by:** an independent tester (a model), wiping one of six workers every 25 s under a job that nearly filled their disks
- **Test:** `DiskTurnsTest.aJobWaitsForTheReplacementOfAWipedWorker`, `aRepairThatDoesNotFitBesideLaterStagesMakesThemAgainToo`

## How it showed
The job failed 5 s after a wipe, and 0.4 s before the replacement listened, saying that it did not fit "even alone".

## Cause
The verdict that takes a minute asked only the live workers. The minute ran on through repairs, and a worker's refusal still counted after it had finished one.
A repair could also be refused for the later stages that lay beside it, which were not there when its stage first ran.

## Fix
Every verdict needs the pool's disks to be as large as they were in the last ten minutes. A finished task clears its worker's refusals.
A repair that finds no room anywhere evicts the later stages of its job, which is then where it has been before.
