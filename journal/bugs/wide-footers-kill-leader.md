# Pinning a wide Parquet table ran the leader out of heap

- **Harm:** pool down
- **Found by:** an independent reviewer (a model), bounds
- **Test:** `SmallLeaderTest.manyWideFooters`, `ManyFootersTest.footersThatAreNotKeptGiveTheSameTable`

## How it showed

One `explain` of 2,000 files, each of 200 columns and 20 row groups, killed a coordinator of 1 GiB. So did 64 files with footers of
about 3 MB, and 24 tables of 200 files that were pinned at once.

## Cause

`Survey` kept every footer that it had examined until the table's types were settled, and then the bounds of every column of up to
50,000 row groups, though the layout takes 200,000 bounds. Nothing counted either. 64 threads parsed footers at once, each into over ten times its bytes.

## Fix

`Examiner` keeps a pin's footers up to 1/256 of the heap. Past that it drops them, waits for one of the turns that long listings take, and
then keeps up to 1/64. The rest are read again, from the cache if it has them, so the pinned table is the same. It reads fewer files ahead if they are large.
Footers that are being parsed share 16 MiB of their bytes. Unpacking a layout can now be interrupted: a small leader refused such a table as unstoppable.

It costs a second read of those footers that neither the pin nor the cache holds, and such pins run 4 at once, 2 for a team.
The turns [were taken out again](slow-pins-take-all-turns.md).

Not built: counting footers in `HeapBudget`. Jobs share one look at a table, so a favoured job could wait for a look that waits for room.
Soft references are cleared only by full collections, which can cost an election.
