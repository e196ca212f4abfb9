# A Parquet dictionary was held twice, and reserved once

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `LargeDictionaryTest.aDictionaryOfTextIsNotHeldTwice`

## How it showed

A dictionary page of 100 MB killed workers of 512 MB.

## Cause

The page was decompressed into a reused buffer, and then copied. Nothing reserved the copy.

## Fix

A dictionary of text is decompressed straight into a reserved array of its own. The last row group's stays
counted while the next is made, so two that do not fit together fail the job with the limit on memory.
