# A leader without the mount made its bare mount point look mounted

- **Harm:** lost data
- **Found by:** an independent tester (a model), of the fixes to stores and tables
- **Test:** `ListingTest.whatALeaderMakesBelowABareMountPointIsNoSignOfTheDisk`

## How it showed

After it had been given one local output, that leader read a table with declared columns as empty, and a good output was replaced. The same guard refused a month's first day with no rows.

## Cause

Any entry in a missing folder's parent counted as a sign of the disk, and the leader makes an output's folders.

## Fix

Only a file that is not hidden counts, at any depth below the nearest folder that exists and that the job may read. A folder that the leader does have, such as the mount point, took [another fix](bare-mount-point-is-empty-table.md).
