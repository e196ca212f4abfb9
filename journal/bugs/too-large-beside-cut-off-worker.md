# A job that fitted nowhere never failed while one worker was cut off from the store

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the fixes to the scheduler
- **Test:** `WhoseFaultTest.aJobThatFitsNowhereFailsBesideAWorkerThatIsCutOffFromTheStore`

## How it showed
With three small disks and one worker that could not reach the store, a job that was too large ran until the cut healed.

## Cause
Every worker had to be found full, unless the store denied it. One whose calls timed out never got as far as its disk.

## Fix
A worker counts as having no room if the store has failed all of its tries for 30 s, and none of the full worker's meanwhile. So an
outage of the whole store excuses nobody. A job that would fit only on the cut-off worker fails after a minute, as it does if that worker is down.
It was [later narrowed to scans](throttle-beside-full-disk-fails-job.md).
