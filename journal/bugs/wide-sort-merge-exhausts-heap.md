# A sort of 4,000 columns killed a small worker

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `SorterTest.aMergeOfWideRowsOpensNoMoreRunsThanThePoolHasRoomFor`, `LargeDictionaryTest.aDecodedDictionaryIsReserved`; `scripts/check-known-issues wide-sort-merge-exhausts-heap`

## How it showed

`SELECT *` over 2,500 such rows killed a worker of 512 MiB.

## Cause

There were two. A heap dump showed the scan, not the sort: 70 MiB of the starts and lengths of Parquet dictionaries, which nothing reserved.
And a merge chose its number of runs from row counts, and reserved only after it had filled every reader.

## Fix

A dictionary's decoded arrays are reserved first, for every type. A merge counts each reader's longest block and its objects for each column,
opens as many as the pool grants, two at least, and reserves them first. A busy worker may merge in more passes. A scan whose dictionaries pass the pool fails with the limit.
