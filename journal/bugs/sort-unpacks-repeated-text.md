# A sort copied a repeated text once for each row, and killed its worker

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `RowBufferTest.codedRowsShareTheirTextAlsoOnceTheBufferHasLeftCodes`

## How it showed

`SELECT *` over a column with three texts of 1 KB, and then many short ones, killed workers of 512 MB.

## Cause

`ColumnBuffer` holds codes while its dictionary is small. When it left codes, it copied the text of every
row so far at once. Its callers had reserved only for the codes.

## Fix

Coded rows share one copy of their entry: those held when the buffer leaves codes, and those of each
coded batch after that. Such batches are now copied row by row. The cost in speed was not measured.
