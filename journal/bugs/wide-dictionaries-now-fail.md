# A scan of 50 columns of text, which 0.2.0 answered, fails on a worker of 512 MB

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the fixes to memory
- **Test:** `scripts/check-known-issues wide-dictionaries-now-fail`, `WideScanTest`

## How it showed

`max` of each of 50 columns of 32-character ids, in one file with pyarrow's default settings, fails as `OUT_OF_MEMORY`. No worker dies.
So do `SELECT *` and `SELECT DISTINCT *` over a DuckDB file of 60 such columns. 130 columns fail with 1 GB and 300 with 2 GB, and 0.2.0 answers both.
The 50 columns succeed with 1 GB, or without dictionaries.

## Cause

Read from the code, not bisected. Since [dictionaries are reserved](parquet-dictionary-exhausts-heap.md), each column counts its dictionary,
a window of stored bytes and a decompressed page, each of about 1 MiB or more. Together they pass the pool of 139 MiB, and `Reservation.resize` refuses
a holder of over half of a full pool. 0.2.0 held the dictionaries without counting them, and lost its worker at 62 columns, so a revert is no cure.

## Fix

The windows of a scan's columns now share a thirty-second of the pool, with 64 KiB each at least. Where that cuts them, a larger compressed page is read into one
array that all columns share, since its stored bytes are not needed once it is decompressed. That costs a second request for each such page, and only in wide scans
of chunks that found no room. Pages of version 2 have their levels in the stored bytes, so those are copied. They were left out at first, and a tester showed the same failure with them.

Two earlier tries were too small. The job still failed when a scan of over 32 columns read 64 KiB past each page instead of 1 MiB, and when the dictionaries of text also had
a reservation of their own. Neither change was kept.
