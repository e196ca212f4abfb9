# Searches of cancelled jobs piled up

- **Harm:** never ends
- **Found by:** an independent tester (a model), leads
- **Test:** `LongCallsTest.callsOfCancelledTasksKeepTheirTurnsAndMemoryUntilTheyEnd`; `scripts/check-known-issues cancelled-regexes-pile-up`

## How it showed

A team submitted and cancelled long searches, until a worker of two slots died or went silent.

## Cause

A search cannot be interrupted. Its slot and its memory counted as free at once, and nothing bounded the threads.

## Fix

A worker runs one such call for each slot, and the pool counts an abandoned call's text until it ends. Another job's long search may wait a minute for its turn; other work does not.
