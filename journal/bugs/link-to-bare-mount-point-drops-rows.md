# A link to a bare mount point was read as an empty folder

- **Harm:** wrong answer
- **Found by:** the author of the fix of `links-in-table-fail-on-unmount`
- **Test:** `RemountTest.aTableWithALinkToTheDiskIsNeitherPinnedNorFailedWithoutIt`

## How it showed

A table held a link to the top of a known disk. With that disk unmounted, a count gave 10 of 17 rows.

## Cause

Only the disks above and below the table's path were judged, and those of the files that were found.

## Fix

[The disks that its links lead to](links-in-table-fail-on-unmount.md) are held too.
