# A sound table whose totals were too high was refused once its history had expired

- **Harm:** never ends
- **Found by:** the author of an earlier fix, by reading
- **Test:** `IcebergDamageTest.aMiscountedTableOfManyManifestsIsReadThoughItsHistoryHasExpired`

## How it showed
A table had once listed a file twice, so its totals were one too high. With 100 manifests, or 151, and one snapshot left, it was `BAD_DATA`.

## Cause
A list that ends with a full block may have been cut. A block counted as full by the least limits of any writer, which most long lists of the Java library pass.

## Fix
That library's files are known by their header, and its blocks are full at 64,000 bytes. A list that is empty, or whose last record happens to fill its block, is
still refused: it has the very bytes of one that was cut there, and nothing else records its length.
