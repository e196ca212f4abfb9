# Jobs waited for a throttled folder that they all filtered out

- **Harm:** never ends
- **Found by:** an independent tester (a model), core
- **Test:** `WhoseFaultTest.theReadersOfASharedScanThatTheStoreHoldsUpGoAlone`

## How it showed
Three jobs that each succeeded alone stood still together.

## Cause
A shared exchange scans every folder, and a store's fault only paused it.

## Fix
Its readers go alone once the store has served none of its tries for 30 s. So an outage of that length ends the sharing of the
jobs that it meets.
