# Parquet pages of 10 MiB failed on workers of 256 MB

- **Harm:** never ends
- **Found by:** running the deep workload on the smallest workers
- **Test:** `WideScanTest`

## How it showed

A scan of three columns of long text, whose row groups DuckDB wrote as one page each, failed as `OUT_OF_MEMORY` even when it ran alone.
Its pages take 29 MiB of a pool of 43.

## Cause

The scan reserved a row group's stored bytes although they were too many to be fetched whole, and then reserved its windows too: 49 MiB in all.
With that mended, the heap refused. A page that was a little longer than the last got a new array, while the column's decoders still held the old one.

## Fix

Only chunks that are fetched whole are reserved whole. A column lets go of its page before it loads the next, and its array has a sixty-fourth to spare.
The five jobs of deep at scale 0.1 then succeeded on two such workers, twice.

A page is still decompressed whole, so pages that together pass the pool fail by name. Decompressing them in pieces was not built:
zstd would keep a window of 2 MiB or more for each column outside the heap, which such a worker cannot spare either.
