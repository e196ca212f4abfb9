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

**The cost of skew is not settled.** A `lag` over 40 million rows through `reference` on 8 shared cores took
12.4, 6.9 and 8.0 s with even keys, and 12.6, 11.0 and 12.5 s with half the rows on one key. Both answers
matched DuckDB's. The medians are 1.57 times apart, against a goal of 1.3. Each time includes a cold JVM,
and the machine's load was 78, so this needs repeating on a quiet one. The cold buckets wait for the cutting
stage, though they need not.
