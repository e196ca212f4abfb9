# A racing tag was not put back if its table had just been renamed

- **Harm:** a lost tag
- **Found by:** an independent tester (a model), of the part "catalogs"
- **Test:** `RacingTagsTest.aTagIsPutBackThoughItsTableHasJustBeenRenamed`

## How it showed
In a REST catalog, the table was renamed just after the commit of `expire_snapshots`. That succeeded, but [the tag](expiry-takes-racing-tag.md) was gone and no file was deleted.

## Cause
A table that had left its name was taken for dropped.

## Fix
An expiry that may have committed searches the catalog for the table's UUID, unless a drop has left its note. It does not wait for a catalog that fails to give some table.
