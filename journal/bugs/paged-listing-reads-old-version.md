# A look believed a listing that was not of one moment

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of the part "deletions"
- **Test:** `FolderRacesTest.aListingThatLacksTheLastVersionsIsMadeAgain`, `aCreationWhoseSnapshotExpiresAsItLooksSucceeds`

## How it showed
Beside a drop, a listing of two pages showed only old versions, and a query read outdated rows. Beside an expiry, a creation took its own version for a late one, and failed though it had committed.

## Cause
The pages of a listing, and the reads after it, are of different moments.

## Fix
A look counts if it has got as far as the hint and has found no late version. Any other is made again until two are the same. That costs a new table, or one with no hint, one more listing.
