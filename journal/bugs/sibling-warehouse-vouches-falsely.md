# A local warehouse's trail vouches for a table in a bucket

- **Harm:** lost data
- **Found by:** an independent tester (a model), of the fixes of restores
- **Test:** `VouchingTest`; `sibling-warehouse-vouches-falsely`, on real processes

## How it showed

The pool was in `project/pool` and its warehouse in `project/warehouse`. A script that overwrites a table in S3 was waiting at the backup, and ran afterwards. The table was made anew, and all of `project` was put back. The script overwrote the new table. 0.4.0 ends it as `OUTCOME_UNKNOWN`.

## Cause

`TrailPlaces.inCatalog` trusted any local folder outside that of `state`. Only `TrailPlaces.above` knew that a wider copy may include it.

## Fix

[One rule](../trails.md#which-place-vouches) judges every place. That alone would have let a restart fail such a script, so its trail now has a copy in the bucket.

Each copy costs a write at the submission and at each announcement. The script is not accepted, and does not go on, while a copy's store is down.
