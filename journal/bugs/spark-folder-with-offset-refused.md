# Spark's dialect refused a filter on folders of times with offsets

- **Harm:** unjust failure. No release had it
- **Found by:** an independent tester (a model), of users' answers
- **Test:** `FileMeaningsTest.sparksDialectComparesFoldersWithOffsetsAsText`

## Cause

A folder such as `run=2026-01-14T00:00:00+00:00` is text, as in Spark. It looks like a time whose text may be out of order, so `run = '…'` was refused as doubtful.

## Fix

In Spark's dialect such folders are plain text, as those with `Z` already were.

**Cost:** folders of several offsets are ordered by their letters, as in Spark.
