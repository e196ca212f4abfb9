# A table failed for memory where one object succeeded

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `LargeTablesTest.aFileMayBeLargerThanTheMemory`

## How it showed

500,000 rows of 300 bytes failed as `OUT_OF_MEMORY` on workers of 512 MiB.

## Cause

A data file of 64 MiB was held twice, as chunks and as the one array that a put took.

## Fix

A file is built in a `PartContent`, which spills, and is put in pieces. A file that is there already is compared in pieces too. The files' bytes are the same.
