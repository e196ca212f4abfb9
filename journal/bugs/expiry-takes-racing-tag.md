# An expiry took a tag that was made during its commit

- **Harm:** lost data
- **Found by:** the author of an earlier fix, by reading every call that deletes
- **Test:** `RacingTagsTest`

## How it showed
In a REST catalog, another engine tagged a snapshot between the look of `expire_snapshots` and its commit. The tag went with the snapshot, and its files were deleted.

## Cause
The catalog removes every reference to a snapshot that it removes, and no requirement can say "no new tag".

## Fix
Before any file is deleted, `RacingTags` reads the metadata log back to the last version that had the snapshots. A tag or branch that a commit of Daybreak's took is put back.
If nobody came between, that version is the one in hand, and nothing is read. If it cannot be read, no file is deleted.

A request with no reply could also land after the statement had ended, and take a tag that its next try had spared. Now an expiry requires the last column's id, and a next try that spares a snapshot first uses one up.

| Option | Why not |
|---|---|
| Add the snapshot again as it was | A catalog refuses its old sequence number. With no parent Iceberg's library takes it, and sets the table's last number back |
| The same id with a new number | A writer that had started from that snapshot would validate from the new number, and miss deletes |
| Move the table through a transit | Every reader would fail meanwhile |

So the tag has a new snapshot, with the same list of manifests, and is absent between two commits.
Still lost is the tag, but not its files, if the metadata files are out of reach, which is an [assumption](../../docs/promises.md#what-they-assume-of-the-store). With no such file, the catalog answers alike whether or not there was a tag. [Another expiry between them](second-expiry-empties-racing-tag.md) did not know the tag.
It costs one listing of the metadata folder.

A wrong guess: that the test server writes metadata files. It keeps them in memory, so the test copies them to the folder.

A tester (a model) found that a later sweep put back a tag that had been put back, dropped and expired, and so had no files.
A successor in any version that the search reads now ends the duty: `aSweepRevivesNoTag…`.
