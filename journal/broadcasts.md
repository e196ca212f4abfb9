# Collecting a copied side

## The problem

A join's small side often comes from a large scan with a selective filter, so its few rows lie on the whole pool. Every worker that copies it
then asks every holder. On 220 workers that is 48,000 requests, of about 2 ms each, for a few kilobytes.

## What was built

A stage first collects the rows (`Broadcasts`). Each of its splits takes some producers' runs, so together they ask each holder about once.
There are as many as the square root of the holders, up to 16, and more if a run would exceed 800 KB, since its holder serves every reader.
The join's key filter is built from the collected runs too. If the side is too large to copy, one split builds the filter.

It takes 32 holders and 8 readers. Those limits are arithmetic and were not timed: below them, a reader's saved requests take less time than a barrier.

## What it gained

These are counts. TPC-H at scale 0.5, in row groups of 2,048 rows, was planned with lanes of 256 rows for 220 workers, and run in one process.
Every output kept its bytes. The figures are holders times readers, over all copied sides.

| Query | Before | After |
|---|--:|--:|
| 2 | 11,111 | 2,387 |
| 8 | 11,300 | 2,060 |
| 17 | 11,660 | 1,100 |
| 18 | 10,340 | 1,540 |
| 19 | 10,780 | 1,540 |
| All 22 | 62,941 | 16,377 |

The 22 queries took 6 more stages, beside 183. Their ordinary exchanges could make 753,000 requests, so this removes only 6% of all.

## Not built

| Option | Why not |
|---|---|
| One run | Its collector would ask every holder in turn, and its holder would send every byte to every reader |
| Collecting by bucket | Every collector would ask every holder |
| Collecting as soon as the side is stored | Until the other side is ready, it is not known whether the two already lie alike, which needs no copy |
