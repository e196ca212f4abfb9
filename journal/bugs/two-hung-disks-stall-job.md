# A task that stuck on two workers was never tried on a third

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `StuckWorkTest.aTaskThatSticksOnTwoWorkersIsTriedOnAThird`

## How it showed
Two disks hung, and the job waited beside an idle, healthy worker. The wider check once saw the like with two workers cut off from
the store.

## Cause
A task had at most one duplicate.

## Fix
An idle slot of an untried worker gets a try after 30 s, and each further one after twice the wait, whatever holds the others up.
A split that is merely long uses a few more idle slots.
