# A second expiry deleted the files of a racing tag

- **Harm:** lost data
- **Found by:** an independent tester (a model), of the part "names"
- **Test:** `RacingTagsTest.aSecondExpiryLeavesTheFilesOfATagThatIsBeingPutBack`, and the one after it
- **Assumed away:** for another engine's expiry, which reads no note, as [`foreign-expiry-empties-racing-tag`](foreign-expiry-empties-racing-tag.md)

## How it showed
In a REST catalog, a tag that another engine makes just as `expire_snapshots` removes its snapshot is put back. If an overwrite and a second expiry came in between, its files were deleted, and it could not be read.

## Cause
The tag is [put back by a second commit](expiry-takes-racing-tag.md). Until then no version of the table names it, so another expiry did not spare its files.

## Fix
Before its commit, an expiry notes its snapshots in `metadata/expiring-DIGITS-DIGITS`. Every expiry searches the earlier versions for those too, and puts their tags back. If one is out of reach, its files count as live.
A note goes only with the last of its snapshots' files. It costs a write, a read, a listing and a delete. The files of a snapshot that no search could reach stay for good, also those that it shares with later ones.

| Option | Why not |
|---|---|
| Always read the whole metadata log | It takes up to 100 reads, and a table may log only one version |
| Take a list of manifests that no snapshot names for the note | Every lost commit leaves one |
| Delete the note once the tag is back | That can fall between another expiry's look and its listing |
| Keep all manifests under a tag of the expiry's own until a second commit | Each expiry would take a sequence number, and make other writers commit again. One that was cut short would keep the files for good |

The test also showed a false doubt. The reply to the second commit had to have the snapshot that was current at its look, which the other expiry had removed. Now it must have those that the commit adds.

A tester (a model) found that a dropped table's note failed every expiry of the next table in that folder. Notes are now named by the table's UUID (`anEarlierTablesNoteMeansNothingToTheNext`).
