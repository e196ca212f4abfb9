# A query stalled after its pool's folder was moved

- **Harm:** never ends
- **Found by:** an independent tester (a model)
- **Test:** `test_gateway.py`, `test_a_waiting_query_follows_its_pools_folder`

## How it showed

It waited with "This node has no folder" and the old path.

## Cause

The log has a result's whole path. [The earlier fix](moved-pool-loses-results.md) mended only reads.

## Fix

As a leader loads the log, it puts the result of each job that has not been swept in the present `state`. That holds for a script's variables too. Nothing stored changes.
