# Long lists after short ones ran a scan out of memory

- **Harm:** a job waits or fails for no fault of its own
- **Found by:** an independent tester (a model), testing answers from files in 0.4.0
- **Test:** `NestedParquetTest.longValuesAfterShortOnesComeInShortBatches`

## How it showed

A Parquet column whose values were at most 130 KB failed on a worker of 512 MB, and passed in the other order.

## Cause

A batch was sized by the rows before it, and a dictionary hid the size of those to come.

## Fix

A batch now ends within each leaf's current block of entries, whose lengths are known. Assembling every row ahead would also be exact, but would assemble those that a filter drops.
Batches of long lists have fewer rows than before, and text is decoded even where no row of it is copied.
