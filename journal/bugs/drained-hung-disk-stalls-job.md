# A task that hung on a draining worker was never tried on the only other

- **Harm:** never ends
- **Found by:** an independent tester (a model), core and promises
- **Test:** `StuckWorkTest.aTaskThatSticksOnADrainingWorkerIsTriedOnTheOnlyOther`

## How it showed
One of two workers had a hung disk, and was drained. Its job and the drain never ended.

## Cause
Late tasks were duplicated only with two usable workers, as if the task's own were always one of them.

## Fix
One usable worker besides the task's own is enough.
