# Stages are cut one step at a time

## The problem

Several things need a decision that depends on sizes seen at run time: copying or spreading a join's
side, coalescing buckets, cutting a hot bucket, the bounds of the output's ranges, the layout of
upload parts. Each must be logged before anything depends on it. Handled one by one, each would add a
record to the log, a state to the scheduler and a case to failover.

## Options

1. **A fixed stage graph, with readers that adapt.** The graph is logged once; only the mapping of
   buckets to splits changes. It cannot take back a shuffle: by the time a join's small side is known
   to be small, the large side has been written to buckets, and that write is the cost to avoid. Not
   built.
2. **Cut stages only when their inputs are complete.** A pure function takes what is left of the tree
   and the summaries of finished stages, and gives new stages and a new remainder. Built.

With 2 there is one kind of decision, "these stages exist", and the scheduler needs no SQL. The same
function drives `reference`, so the two cannot drift apart. The output's sort, encoding and upload
are ordinary stages, and get lineage for nothing.

The price is a log write and a round trip for summaries at each barrier, and that a consumer stage
does not exist while its producers run. Early pull works all the same, because a bucket is a fixed
share of the hash space in every stage.

## Lanes

The prototypes found that partitioning rows before hashing them nearly doubles an aggregate's speed.
A shuffle already partitions, so a consumer builds its operators afresh for each bucket or few
(about 130,000 rows), and no operator has a partitioning pass of its own, except to spill.

## Borrowed batches, and one column type for all fixed widths

Chosen by arithmetic, not by a contest. The night reads 1.35 G rows; a new array for each column at
each operator would allocate some 200 bytes a row, and stream all of it through memory. A batch is
therefore only lent, and each operator reuses arrays that stay in cache. Every fixed-width type is
held as a `long`, so there is one gather, one hash and one codec to write and to compile in each of
eight JVMs; runs narrow the values again.
