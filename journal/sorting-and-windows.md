# Sorting, windows and hot partitions

The night sorts about 150 million rows for windows and 28 million for outputs. Only one design of each
part was built; the alternatives below were rejected by reasoning, not by measurement.

## Sorting

`RowSorter` packs the bits in which keys differ, and the row's number, into one long, and sorts those by
radix. Ties are sorted again by the next bits, so tie-breaking columns are read only for rows that tie.
Numbers lose their minimum, and text loses every bit on which all rows agree, which removes common
prefixes and half of each digit. A window's partition key is first replaced by a group number, since a
42-bit shipment id would leave no room for the time.

Spilled runs are merged without a heap: all rows up to the earliest end among the runs' current batches
are next, and the same sorter orders them.

## Windows

Every function reads sorted rows by position, from memory or from paged spill, so there is one code path
and no partition has to fit. Frames are computed by merging accumulator states around a pivot. Subtracting
rows would not serve `MIN`, and a segment tree needs memory in proportion to the partition.

Time as a share of DuckDB's (`bench features`, 2 million rows, one thread, a loaded machine): sorts 0.64
to 0.93, ranking 0.28 to 0.74, `lag` 0.37, running sum 0.34, moving maximum 0.36, moving average of doubles
1.08, `RANGE` frame 0.19, first row of each group 0.41, top 100 from 0.38 to 2.02.

In the first profile of the night, of 152 core-seconds in slots, windows took 9.4, first rows of groups
3.5, predicates 2.9, projections 1.9 and output sorts 1.7. The radix passes were only 1.3 of the windows'
share. Gathering columns in sorted order (2.3) and copying into buffers that double (1.3) cost more. Not
yet tried: gathering only the columns that are used above the window, and reusing buffers across lanes.

## Hot partitions

A partition is cut by its order, and each piece needs to know what lies outside it.

| Option | Verdict |
|---|---|
| Correct each piece by a join with per-piece totals | Needs no operator, but an expression cannot merge exact sums of doubles |
| Summarise the pieces after moving them | Would also serve `DENSE_RANK`, at one more pass and barrier |
| Emit context while cutting | Built |

The window's ordinary exchange takes the sample, so there is no sampling stage, and the bounds are logged
with the stage. Each cutting task sends every piece its nearest and farthest neighbours and its aggregate
states on both sides. States add up over tasks, and surplus neighbours are never reached.

**A wrong answer.** The first version (3db4635) passed its own tests, and the random queries then lost one
row and doubled another. The search for each piece's first row took "as many rows as groups" to mean "no
ties", which is false when a task has no row of some piece. Fixed in eca2e5c, with a test.

**The cost of skew.** On a cluster of 8 slots, a `lag` over 100 million rows with half on one key took 1.38
times as long as with even keys, and 1.43 in an earlier sitting. A profile put a fifth of the hot job's CPU
in finding ranges: once among the bounds, and again to turn each row's piece number into the same bucket
number, where every row tied with a bound and was compared in full. `RangeFinder` now starts from a table
of the key's top bits, and skips ties where the word is the whole key. That gave 1.30, 1.34 and 1.33.
The next cost was keeping each piece's first and last rows, whose loop stored to memory for every row to
avoid a branch. It now branches while few rows pass. On a busier machine that gave 1.23, 1.20 and 1.24,
and 1.34 for a pool's first hot window, whose cutting code is not yet compiled.

What is left is the second move itself. Sampling before the exchange would avoid it, but would put a barrier
and the cutting on every large window, and was not built.

**Windows that could not be cut.** None of these needed a new operator:

| Window | Options | Built |
|---|---|---|
| `DENSE_RANK` | Count each piece's distinct keys in a further stage; or a running count of the rows whose rank is their number | The second. It moves the hot rows three more times, so it waits for a partition three times as hot |
| `IGNORE NULLS` | Keep each piece's nearest values as further neighbours; or `ARG_MAX` of the value by row number | The second, in the same two passes |
| `RANGE` offsets | Send each piece the rows within reach; or add a cell of the key to the partition, and copy rows near an edge | The second. Neighbours are held outside the pool, and a cell's copies are ordinary rows that spill |
| An input that is already spread | Set the hot bucket apart; or move everything again | The second, since the input may be a join that cannot be read a bucket at a time |

On 8 slots, one run each, the hot `DENSE_RANK` took 2.1 s against 1.0 with even keys, and the `RANGE` frame
2.1 s against 1.2. No split took over 0.4 s. So these no longer grow with the pool's size, but miss 1.3.
