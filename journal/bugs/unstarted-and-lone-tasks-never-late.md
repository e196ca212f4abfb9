# Tasks in a full queue, and those that ran alone, were never tried elsewhere

- **Harm:** never ends
- **Found by:** an independent tester (a model), core and promises, by reading
- **Test:** `StuckWorkTest.tasksThatAWorkerNeverStartsAreDoneElsewhere`, `StuckWorkTest.aSplitThatHangsAsItRunsAloneIsTriedAloneElsewhere`

## How it showed
In the scheduler's rig, a job never ended beside an idle worker, while another started none of its tasks or hung in a split that ran alone.

## Cause
Neither kind was ever late. A queued task with much input was taken back only from a worker whose slots all ran.

## Fix
Both can be late after a minute, if a slot is idle. A long split that must run alone may then hold a second worker.
