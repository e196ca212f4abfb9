# A table of groups doubled its text unforeseen

- **Harm:** never ends
- **Found by:** the promise check
- **Test:** `GroupTableTest.growsOnlyAsItForesawWithTextOfHundredsOfBytes`

## How it showed

Six jobs that grouped by keys of 832 bytes killed workers of 512 MB. One job with long keys killed workers of
256 MB (the case `small-heap`).

## Cause

`GroupTable` foresaw growth by the count of groups, or above 1,024 bytes for each. Between the two, the array
of text doubled with nothing reserved. So did that of `min` and `max` of text.

## Fix

It also foresees growth when an array of text has less room than a batch may need, so such tables spill
sooner. At 256 MB, the job of `small-heap` now fails with the limit on memory, and no worker dies.

The same forecast for `string_agg` was tried and dropped: it spilled a hot group sooner, and spilling a
long row is itself what kills the worker.
