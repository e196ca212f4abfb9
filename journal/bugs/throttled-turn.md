# A job waited for the disks behind one that the store held up

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `WhoseFaultTest.aJobThatTheStoreHoldsUpGivesItsTurnAtTheDisksToOneThatWaits`

## How it showed
One job's parts were throttled. Another, which needed its room on the disk, waited for as long.

## Cause
A job kept its turn until it ended.

## Fix
A job whose every try at the store has failed for 30 s gives its turn to one that waits, and its runs may be dropped. Jobs that
have lost fewer turns go first, so two throttled ones cannot starve a third.
