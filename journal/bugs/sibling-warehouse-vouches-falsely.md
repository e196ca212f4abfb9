# A local warehouse's trail vouches for a table in a bucket

- **Harm:** lost data
- **Found by:** an independent tester (a model), of the fixes of restores
- **Test:** none yet

## How it showed

The pool was in `project/pool` and its warehouse in `project/warehouse`. A script that overwrites a table in S3 was waiting at the backup, and ran afterwards. The table was made anew, and all of `project` was put back. The script overwrote the new table. 0.4.0 ends it as `OUTCOME_UNKNOWN`.

## Cause

`TrailPlaces.inCatalog` trusts any local folder outside that of `state`. Only `TrailPlaces.above` knows that a wider copy may include it.

## Fix

**Open.** None has been tried.
