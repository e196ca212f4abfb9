# A pool's own updates of one table failed each other

- **Harm:** an unjust failure
- **Found by:** an independent tester (a model), of the part "manual"
- **Test:** `ScriptsInCatalogTest.updatesOfOneTableAllSucceed`

## How it showed
Of 30 updates of different rows of one file, 20 failed as `WRITE_CONFLICT`.

## Cause
All losers ran again at once, so each round had one winner, and each had ten rounds.

## Fix
Losers take turns (`RerunQueues`). Once the first has lost three times to the pool's own jobs, new statements on that table wait behind it. Such a loss fails a statement only at the hundredth.

## Not chosen
Only lifting the limit: n statements would take n²/2 runs, and a long one could lose for ever. Making every writer wait: statements on different partitions would no longer run side by side.
