# Pins below a slow prefix kept the turns that tables with many footers need

- **Harm:** pool down
- **Found by:** an independent tester (a model), trying the fixes to memory
- **Test:** `ManyFootersTest.noTurnIsHeldWhileTheStoreIsRead`

## How it showed
While two jobs of a team pinned tables at 4 s a read, its submission on a healthy table of 45 files, 60 columns and 25 row groups was unanswered after 45 s.
Four jobs of two other teams did the same.

## Cause
Since the fix of [wide footers](wide-footers-kill-leader.md), `Examiner` took a long listing's turn once footers took 1/256 of the heap, and kept it through all its reads.

## Fix
`Examiner` takes no turn. It reads 1/256 of the heap ahead, and keeps footers only while all fit in as much again. The turn had also bounded how many pins
held the bounds of all their row groups as objects, so `Survey` now packs each file's as it comes. A coordinator of 1 GiB explained a query on 24 tables of
100 footers of 440 KB, and one on 24 tables of 6 footers of 3.3 MB.

It costs a second read of footers that take between 1/256 and 1/64 of the heap, unless the cache has them, and a quarter of the read-ahead for large ones.
With the turns gone, a healthy table still waited [for the window of reads](slow-prefix-fills-read-window.md).
