# Sampling JSON files of one long line ran the leader out of heap

- **Harm:** pool down
- **Found by:** an independent reviewer (a model), bounds
- **Test:** `SmallLeaderTest.jsonDocumentsThatAreEachOneLongLine`

## How it showed

A folder of 64 JSON documents of 25 MB, each on one line, killed a coordinator of 1 GiB in 3 s, before it could refuse them.
So did lines of 12 MB, which are within the limit.

## Cause

A sample reads at least one whole record, in a window that doubles, and 48 of them ran at once.

## Fix

A sample whose window grows past 1 MiB first takes 160 MiB of a budget that is 1/8 of the heap: three at once by default.
A store that hangs under three such samples holds up other tables with long records until its reads time out, and no others.
