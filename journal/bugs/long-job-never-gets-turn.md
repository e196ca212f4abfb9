# A stream of short jobs kept a long one from its turn at the disks

- **Harm:** never ends
- **Found by:** the author of the fix
- **Test:** `DiskTurnsTest.aJobGetsItsTurnThoughShorterOnesKeepComing`

## How it showed
By reading, and then in the scheduler's rig: whenever a short job ended, another was waiting, and ranked higher.

## Cause
Turns went by rank alone, and each new turn put off the doubling of their number.

## Fix
After three turns in a row that pass over the job that has waited longest, it is next. An urgent job may wait one turn more.
