# The command took `LINK/../NAME` for another file

- **Harm:** lost data
- **Found by:** an independent tester (a model), clients and connectors
- **Test:** `ListingTest.twoDotsAfterALinkLeadAboveItsTarget`

## How it showed

`--table t=home/current/../rates.csv` read `home/rates.csv`, where every other program reads the file beside the link's target. With `--overwrite`, an unrelated file was replaced.

## Cause

`ObjectStores.absolute` dropped `current/..` without looking at the disk.

## Fix

A link is followed where two dots come right after it. All other links stay in the path as they are written.
