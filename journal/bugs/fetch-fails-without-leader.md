# A fetch failed after a minute without a leader

- **Harm:** unjust failure
- **Found by:** an independent tester (a model), testing the fixes to clients and connectors
- **Test:** `StatementRunTest`

## How it showed

The manual says that statements wait for a leader, but their rows did not.

## Cause

Each fetch asks the leader about its token, and gave up as any client does.

## Fix

It waits while its operation is open.
