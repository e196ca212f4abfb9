# A healthy worker's quarantine was drawn out to a faulty one's

- **Harm:** never ends
- **Found by:** an independent tester (a model), reading the fixes to quarantines
- **Test:** `CutWorkersTest.noneWaitsOutTheLongTermOfAnother`

## How it showed

By reading, and then in a test: of three workers, one had earned a term of minutes by its disk. After two failed fetches, another that was due in 2 s had to wait for it. That could be 30 minutes.

## Cause

[Terms that end together](cut-worker-keeps-healthy-out.md) all ended with the longest.

## Fix

Only those end together that are due within four times the shortest term, or two minutes if that is more. No term is longer than it was.
If a worker comes back alone and fails again, its term doubles, and so comes within reach of the long one.
