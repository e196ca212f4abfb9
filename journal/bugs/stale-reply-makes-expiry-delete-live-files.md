# An expiry deleted live files on a stale reply

- **Harm:** lost data
- **Found by:** an independent tester (a model), of the part "specs"
- **Test:** `TableSafetyTest.anExpiryDeletesNothingOnALookThatIsOlderThanItsChoice`

## How it showed
One load from a lagging replica made `expire_snapshots` delete a data file and a manifest of the current snapshot.

## Cause
A chosen snapshot that a look lacked was taken for removed, although the look was older than the snapshot.

## Fix
Files are deleted only on a look that has the job's own receipt. If another writer has removed all the chosen snapshots, their files are left to that one.
