# A leader whose workers could do nothing kept the lead

- **Harm:** never ends
- **Found by:** an independent tester (a model), core and promises
- **Test:** `WhoseFaultTest.aLeaderWhoseWorkersAllHaveOldKeysOffersToHandOver`, `WhoseFaultTest.aLeaderWhoseWorkersAreAllDrainedOffersToHandOver`, `SuccessionTest`

## How it showed
The leader could not reach the one good worker. The others had old keys, or were drained, and the job waited until the link was healed.

## Cause
A leader offered to hand over only if the store did not answer. And only a follower with more workers took over, though one with fewer may have the good one.

## Fix
It also offers once splits have waited a minute with no task getting on. It then asks its followers for their workers' names (`Linked`, protocol 5), and any with
another worker will do. That worker may be useless too, so a coordinator waits 4 minutes before it does so again, doubling.
