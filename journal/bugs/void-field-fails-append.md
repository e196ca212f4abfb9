# In format 1, a partition field that came and went failed an append

- **Harm:** an unjust failure
- **Found by:** an independent tester (a model), of the part "core"
- **Test:** `CatalogTablesTest.soItDoesAFieldThatComesAndGoesInFormatOne`

## How it showed
A field was added and dropped while the job ran, and it failed as `OUTPUT_EXISTS`.

## Cause
Format 1 keeps a dropped field as a void one. One comparison counted that, and saw another partitioning. The other did not, and so looked for no earlier one.

## Fix
An append takes the first partitioning that fits its files, beginning with the table's.
