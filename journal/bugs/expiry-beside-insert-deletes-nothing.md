# An expiry beside an insert deleted no file

- **Harm:** files left behind, with deleted rows
- **Found by:** an independent tester (a model), of the part "core"
- **Test:** `RacingTagsTest.filesAreDeletedThoughARacingCommitErasesTheReceipt`

## How it showed
In a REST catalog, with no fault, `expire_snapshots` succeeded and removed the snapshots. Their files stayed for good.

## Cause
An expiry moves no branch, so an insert that was built before it still commits, and writes the receipts without the expiry's. [Only that receipt](stale-reply-makes-expiry-delete-live-files.md) proved a look new enough to delete on.

## Fix
In a catalog the proof is now that an earlier version of the look had each snapshot, which the search for racing tags shows anyway. A folder's commits take turns, so there the receipt still serves.
