# A stage of wide rows was made again for ever, because its summary could not be sent

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `HugeOutputTest.everyMessageAndPlanStaysWithinItsLimit`

## How it showed

20,000 rows of 10 KB, where millions were expected. The worker could not encode its summary, and after 30 s the leader dropped the runs and made them again.

## Cause

An output's samples had every column, and were capped by count alone.

## Fix

`Samples` bounds them in bytes: a row's first 2 KiB, about 256 KiB a task, and 8 MiB a merge. A merge first cuts each sample to what tells it from the others, and only then leaves some out. Tasks are asked for fewer when a stage keeps many slots busy, since the leader may hear from all at once.

Thinning took every nth sample whatever its weight, so one that had been through many merges could outweigh all the rest. It now steps by weight.

A sample may be shorter than its list of columns, which this release's protocol covers. Rows that agree in 2 KiB share a range; before, it was 256 characters of each text.
