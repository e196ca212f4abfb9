# A bucket's folder with brackets in its name was read as a glob

- **Harm:** lost data
- **Found by:** an independent tester (a model), commits
- **Test:** `ListingTest.aFolderWhoseNameLooksLikeAGlobIsReadAsItself`, `ListingTest.aGlobMayBeginInSuchAFolder`

## How it showed

`scans [2026]` gave no rows, or those of `scans 2`.

## Cause

The literal folder was tried only if it was local, and never before a later wildcard.

## Fix

It is tried in buckets too, and at the start of a glob. A glob costs one more listing.
