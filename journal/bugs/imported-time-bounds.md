# Files were skipped by bounds of times that were in milliseconds, or cut to them

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in a review of 0.3.0
- **Test:** `OddTablesTest.aTimeIsFoundWhateverUnitItsBoundsHave`

## How it showed
`year(ts) = 2026` found no row in a file that Spark's `add_files` had imported. A filter just below a file's last time found none in a table from Delta Lake's UniForm.

## Cause
The first copies a file's milliseconds to the manifest, where they mean January 1970. The second cuts an upper bound down to a whole millisecond.

## Fix
`TimeBounds` raises a whole millisecond to its end, and drops bounds that another unit could explain. See [imported files](../imported-files.md).
