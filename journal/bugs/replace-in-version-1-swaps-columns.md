# A replacement in format 1 swapped two columns

- **Harm:** lost data
- **Found by:** an independent tester (a model), of the part "specs"
- **Test:** `TableSafetyTest.aReplacementInFormatOneKeepsEachValueInItsColumn`

## How it showed
A table by `(origin, dest)` that was replaced by `(dest, origin)` had the two values swapped in every row. Once a former partition column was gone, every write was refused.

## Cause
A file's partition values were stored by position, but format 1 keeps the places of earlier fields.

## Fix
Values are matched to the committed fields by source and transform. A void field needs no source.
