# One unfinished job stopped all trimming of the history

- **Harm:** pool down
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `HistoryTest.anUnfinishedJobIsNeverForgottenAndHoldsBackOnlyThoseThatItComesAfter`

## How it showed

330 ended jobs of 1 MB stayed behind a slow job, which was the first to be forgotten once it ended.

## Cause

The record that forgot jobs was a watermark in order of submission, and was proposed once a minute.

## Fix

`Stripped` and `Removed` name their jobs, in order of ending, four times a second. A job that an unfinished one comes after stays. A snapshot carries the last removal, so the next waits until that is witnessed. These are new stored records.
