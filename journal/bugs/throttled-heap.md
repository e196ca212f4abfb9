# A job beside a throttled upload kills a small worker

- **Harm:** never ends
- **Found by:** the promise check
- **Test:** `bench/known_issues/cases/throttled-heap.py`
- **Open:** two fixes that might have mended it did not

## How it showed

The store throttled one job's parts. A large aggregation then killed their worker of 256 MB.

## Cause

Not confirmed. Waiting uploads keep their parts, and whole chunks are copied with nothing reserved.

## Fix

None. It still showed with spilled parts read in small blocks, and with the growth of text foreseen.
