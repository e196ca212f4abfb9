# A job of 0.1.0 on a TIME of nanoseconds failed after the upgrade

- **Harm:** misleads
- **Found by:** the author of the fix of `upgrade-fails-nanoseconds`
- **Test:** `NanosecondsTest.aJobOfTheFirstVersionRoundsATimeOfDayDown`

## How it showed

By reading, and then in the test: the job failed as `NOT_SUPPORTED`, though 0.1.0 had accepted it.

## Cause

That fix rounded in the cast of timestamps. A time of day is refused earlier, as it is decoded.

## Fix

Such a job's decoder rounds down, as 0.1.0's did. Its decoded dictionaries are not shared with other jobs.
