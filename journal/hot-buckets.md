# Moving only the hot buckets

## The problem

On 220 workers the night's last job, a window over the month's scans, spent 40 s of its 117 in redistributing a table that a shared
exchange had just spread by the same key. It then spent 15 s in 19 stages that cut hot partitions.

A bucket with two slots' shares of the rows is cut among several gatherers. One such bucket marked the whole exchange as skewed, and
every reader then gave up reading in place: a window moved all its rows, and an aggregate or a top per group moved all its results.
A key's share of a slot grows with the pool, so the 48 two-core machines had never shown this.

## What was built

- **A window** has its hot buckets sampled where they lie, by a stage that stores nothing (`Sink.Sample`). Each is then cut from the gathered
  runs themselves. A piece asks the three workers that cut it, and not the whole pool.
- **An aggregate or a top per group** still takes two stages, but the first writes in place (`Sink.Refine`). The second runs beside those
  runs, and fetches only the cut buckets' results. Its rows still lie by the key, so the next join moves nothing.
- A column that every copy of an `Expand` keeps is still known to be the key, so several `DISTINCT`s stay in place too.

## What it gained

These are counts, not times. The night's 22 parts were made at 1/128 of their size, and planned with lanes of 1,024 rows for 220 workers of
two slots, with every table shared that asks to be. They ran in one process, and each output had the same bytes before and after.
*Asks* adds up, over all splits, the workers that could hold a split's input. The shared stages are left out.

| Job | Rows moved, thousands | After | Asks, thousands | After |
|---|--:|--:|--:|--:|
| `hub_dwell_month` | 21,466 | 8,290 | 220 | 72 |
| `hub_dwell_week` | 4,544 | 1,941 | 73 | 16 |
| `customer_margin_month` | 9,851 | 1,188 | 143 | 66 |
| `shipment_totals_month` | 2,933 | 2,214 | 76 | 20 |
| `customer_revenue_month` | 1,444 | 725 | 65 | 20 |
| `billing_gap_month` | 2,757 | 2,034 | 95 | 50 |
| `last_status_week` | 670 | 497 | 30 | 8 |

Up to and including its window, `hub_dwell_month` went from 14.1 million rows and 149,000 asks to 1.3 million and 925. The rest is
the aggregate above the window, whose groups do not shrink with the data.

## Combining only the cut buckets

The first of an aggregate's two stages stored every bucket's groups, for the sake of the tenth of the rows that were cut. On 220 workers those stages took
495 slot-seconds in the month's four aggregates, and one wrote 6.7 GB. Each also ended with its slowest owner, up to 5 s after the rest.

Now only the cut pieces are combined first (`CutBuckets`). A union had been turned down because it is spread by nothing, and has a branch for each stretch between hot buckets.
A read can now leave buckets out, so there are two branches. They are read side by side in the same lanes, and so still lie by the key.

| One night each, on 8 workers that share four cores | Tasks' CPU, s | After | Runs, MB | After |
|---|--:|--:|--:|--:|
| `customer_margin_month` | 6.1 | 4.4 | 267 | 124 |
| `hub_traffic_week`, two jobs | 4.9 | 1.4 | 125 | 6 |
| `customer_revenue_month` | 1.6 | 1.2 | 39 | 22 |
| `billing_gap_month` | 4.8 | 4.7 | 211 | 193 |

The second night also had faster kernels for text, and which of the week's jobs share differs between first nights. So the month's bytes are the firm figures.

We had not seen that the stored groups also told the planner how many there are. Without them one job kept a worse order of joins. The combined buckets are a sample by hash, so they now give that number.
An aggregate over a join of two spread sides still stores all its groups.

## Options that were not built, and a wrong guess

| Option | Why not |
|---|---|
| Exchange the hot buckets, and sample them on the way | The cutting stages could not tell which producers have their key, so most of their splits would be empty and one would have it all |
| One cutting stage for all hot keys | Every piece would ask every key's cutters |
| Sample in the gather, which saves a barrier | It is shared, and does not know its readers' filters or orders |

The first version sampled and then cut nothing. A partition was hot at 2.5 splits, and splits are sized as if each asked the whole pool, which on
220 workers made that more than two slots' shares. Rows that are read in place ask nobody, so there a slot's share is the limit.
