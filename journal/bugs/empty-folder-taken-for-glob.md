# An empty folder with brackets in its name was read as a glob

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of the fixes to stores and tables
- **Test:** `ListingTest.anEmptyFolderWhoseNameLooksLikeAGlobIsAnEmptyTable`

## How it showed

`scans [2026]` had no file yet, and the job read `scans 2`.

## Cause

A folder that listed no file was taken not to exist.

## Fix

The store is asked for the folder itself, which in a bucket a marker shows. It costs one more listing for a glob with no star.
