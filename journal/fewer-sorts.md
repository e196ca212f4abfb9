# Quantiles, ranks and distinct counts that moved every row

## The problem

Forty-three queries of teams' usual kinds were written over the night's tables, at scale 0.6. Most took less CPU than DuckDB, but a median took five times as much.
Others moved every row, or eight copies of it, for an answer of a few thousand. On a real pool those bytes cost more than the operators.

They ran warm in one process, cut for eight workers, with both builds at once on a machine with a load of 60 to 120. Bytes are exact, and CPU varies by about 15%. Every output kept its bytes.

## What each change gains

Each query was written for its row's change. The runs after also have [repeated keys](repeated-keys.md), and the two changes to windows marked *.

| Change | Query | Core-seconds | MB of runs | DuckDB's CPU |
|---|---|---|---|--:|
| A quantile counts equal values first (`CountedPeers`) | A median of doubles, in 7 groups | 2.9 to 0.7 | 62 to 3 | 0.7 |
| | Two quantiles of 30,000 values, in 30 groups | 9.5 to 3.5 | 145 to 96 | 3.3 |
| A window with few groups of peers is a join (`WindowJoins`) | Shares of two totals | 2.6 to 0.8 | 195 to 0.1 | 5.3 |
| | A rank of 10,000 prices in 7 days | 1.1 to 0.4 | 46 to 3 | 2.4 |
| | `mode` beside other statistics | 2.3 to 1.6 | 54 to 3 | 4.3 |
| Those two | Medians of two columns | 6.6 to 2.5 | 367 to 19 | 1.2 |
| Only the best rows are ranked (`TopRanks`) | `rank() <= 3`, in 2,800 partitions | 1.9 to 0.6 | 164 to 0.3 | 4.4 |
| Cold partitions stay in place (`ColdPartitions`) | Sessions of a month: two windows and a grouping | 11.6 to 9.8 | 1,126 to 512 | |
| A second window trusts the first's verdict on hot partitions | Sessions of a week | 2.7 to 2.3 | 188 to 92 | 13.5 |
| Conditional counts share their values (`DistinctFlags`) | Six `count(DISTINCT CASE …)` of one column | 4.5 to 1.2 | 132 to 37 | 5.9 |
| Grouping sets are made where the distinct values lie (`RollUps`) | A cube of three keys | 8.7 to 4.6 | 549 to 48 | 23.8 |
| A `CASE` between two columns masks them (`Blend`) | A pivot of twelve aggregates | 7.0 to 3.6 | | 10.7 |
| * A window puts each column in order once (`Permutation`) | A moving average | 2.1 to 1.7 | | 4.8 |
| | The night's `hub_dwell`, for a month | 7.8 to 7.1 | | |

The two rows of sessions were measured before repeated keys and `Permutation`. They include a sort's test for rows that are already in order.
The other change marked * is a count over a frame by subtraction (`FrameSize`), with runs that are found without a branch. It came with the quantiles, and was not timed alone.

## Why quantiles now break no ties

They picked the row with a certain `row_number`, which no rule could see through. They now pick the value whose peers span that place, from a `RANK` and a count.
At first that was slower where values hardly repeat: 1.9 s for 1.3, in 600,000 groups. With the two changes marked *, it takes 1.4.

Of zeros with both signs, a quantile may now give the other. The choice is still fixed.

## What failed

| Try | Outcome |
|---|---|
| `AND` and `OR` as masks, which keep track of nulls | The pivot took 6.7 s for 5.9. Loops that mix booleans and longs are not vectorised. `Blend` needs no nulls of its condition |
| Spreading every aggregate of several keys by one number | Dropped unmeasured for one rule with a clear gain, that of distinct values |

## Still slow

| Shape | Core-seconds | DuckDB | Cause |
|---|--:|--:|---|
| Two quantiles of columns whose values hardly repeat in a group | 2.0 | 0.6 | Each column is sorted, where a selection would do |
| `approx_count_distinct` | 0.9 | 0.25 | It is exact |
| `NOT IN` of a large subquery | 1.9 | 0.9 | A second scan looks for its nulls |
| `ASOF JOIN` with a filter above it | 1.7 | 1.3 | The filter stays above the window |

`WindowJoins` and `TopRanks` need an input that is one scan with statistics. After a join, such a window still moves its rows.

## Checks

With the rules forced on wherever they are legal, 1,400 queries of `RandomQueriesTest` and 250 of `RandomGroupsTest` agreed with DuckDB.
Thirteen of these and the night's queries, submitted to three real workers of 900 MB, wrote the bytes that the build before had written in one process.
