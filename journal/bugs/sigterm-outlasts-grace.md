# A worker with a slow disk exited long after its grace

- **Harm:** misleads
- **Found by:** an independent tester (a model), record
- **Test:** `MachineFaultTest.aDiskThatTakesNoRunsDoesNotOutlastTheGrace`

## How it showed
With a grace of 5 s, a disk of 12 MB/s and 300 MB of runs in memory, the worker exited 34 s after SIGTERM.

## Cause
After the drain it wrote out every run, with no limit.

## Fix
The drain has four fifths of the grace, and writing out is waited for only until the grace ends. Runs that were not written
are made again, as after a kill. A drain has 20 s by default, where it had 25.
