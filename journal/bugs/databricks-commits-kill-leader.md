# Large commits of Databricks ran the leader out of heap

- **Harm:** pool down
- **Found by:** an independent reviewer (a model), bounds
- **Test:** `SmallLeaderTest.largeCommitsOfDatabricks`

## How it showed

A folder with 100 `_committed_` files that each list 200,000 replaced files killed a coordinator of 1 GiB in 2 s.

## Cause

Each was read whole, 64 at once, and nothing counted them.

## Fix

Those of over 512 KiB share 1/16 of the heap, by their listed sizes. One of over 1/6 of the heap is refused as `LIMIT_EXCEEDED`.
