# The leader kept only workers that lacked the store

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `WhoseFaultTest.aLeaderWhoseWorkersAllLackTheStoreOffersToHandOver`

## How it showed
It reached two of three workers, both cut off from the store. The other coordinators reached the third, and the job waited.

## Cause
Only a leader that reached under half of the workers handed over.

## Fix
Once the store has held up a job for 30 s, the leader offers each minute to hand over to a coordinator with more workers. One with
as many, but other ones, does not take over: coordinators tell each other only counts.

A leader makes no offer in its first 90 s. Without that the simulator, where every offer is taken, changed leaders before any had
waited the minute that condemns a damaged upload (seed 14).
