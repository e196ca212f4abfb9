# A second expiry deletes the files of a racing tag

- **Harm:** lost data
- **Found by:** an independent tester (a model), of the part "names"
- **Test:** `RacingTagsTest`, expected to fail as `second-expiry-empties-racing-tag`

## How it showed
In a REST catalog, a tag that another engine makes just as `expire_snapshots` removes its snapshot is put back. If an overwrite and a second expiry come in between, its files are deleted, and it cannot be read.

## Cause
The tag is [put back by a second commit](expiry-takes-racing-tag.md). Until then no version of the table names it, so another expiry does not spare its files.

## Fix
Open. None has been tried. In the test, the first expiry itself fails on a deleted manifest.
