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

## Options that were not built, and a wrong guess

| Option | Why not |
|---|---|
| Exchange the hot buckets, and sample them on the way | The cutting stages could not tell which producers have their key, so most of their splits would be empty and one would have it all |
| One cutting stage for all hot keys | Every piece would ask every key's cutters |
| Sample in the gather, which saves a barrier | It is shared, and does not know its readers' filters or orders |
| An aggregate as a union of cold and hot buckets, in one stage | A union is spread by nothing, so the next join would move both sides |

The first version sampled and then cut nothing. A partition was hot at 2.5 splits, and splits are sized as if each asked the whole pool, which on
220 workers made that more than two slots' shares. Rows that are read in place ask nobody, so there a slot's share is the limit.
