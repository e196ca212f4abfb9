# Less to read and move in queries that nobody had tuned

## The problem

On separate machines a byte from the store costs a worker about 5 ns, and one from a peer 10 or more, so most jobs pay more for their bytes than for their operators.
Sixty new queries of teams' usual kinds were written over the night's tables, and ranked by their bytes and by their CPU beside DuckDB's.

They ran at scale 1 in one process, cut for five workers, with both builds at once on a loaded machine. Bytes are exact, and CPU varies by about 10%. Every output kept its bytes.

## What each change gains

| Change | Query | Core-seconds | MB of runs |
|---|---|---|---|
| A test of a column moves in its place (`EarlyValues`) | The night's `lane_load`, for a week | | 120 to 113 |
| So does a short part of a text | Totals by two characters of a tracking number | 2.7 to 2.2 | 153 to 125 |
| A side that moves anyway is grouped by the join's keys (`EarlyAggregates`) | Scans by their shipment's service and day | 1.8 to 2.0 | 143 to 91 |
| | By four columns of their customer | 2.6 to 2.6 | 171 to 115 |
| So is a padded side, if its arguments are plain columns | `LEFT JOIN`, then `COUNT(column)` | 1.9 to 1.6 | 140 to 57 |
| So is one side, if keys repeat on both | A day's shipments and invoices, by customer | 2.0 to 0.25 | |
| `ARG_MIN` and `ARG_MAX` of numbers hold two numbers (`NumberAtExtreme`) | Each shipment's first hub and last charge | 5.0 to 2.2 | 124 to 107 |
| Aggregates by the same columns share a scan (`SiblingTotals`) | Departures joined to deliveries | 1.6 to 1.5 | 20 to **39** |
| | `EXISTS` and `NOT EXISTS` of one table | 1.0 to 0.9 | 8 to **12** |

The last two read their key and status once, which by the columns' sizes is 137 MB less from the store: 37% and 50% of what they read of that table.

## Sharing a scan

Three queries later ran at scale 0.6 with `SiblingTotals` alone switched off and on, both at once, cut for eight workers.

| Query | MB from the files | MB of runs, and of their copies | Core-seconds |
|---|---|---|---|
| Departures joined to deliveries | 269 to 135 | 10 to 19 | 0.70 to 0.69 |
| `EXISTS` and `NOT EXISTS` | 186 to 106 | 7 to 18 | 0.46 to 0.48 |
| Three totals under different filters | 399 to 207 | 0 | 0.89 to **1.27** |

It halves what is read, and saves no CPU on local files.

The merged aggregate is a `WITH`, which works in any place of a plan. Its groups are then stored and moved once more, and no join's keys can filter its scan.
So it is made only if its filters or keys leave few groups, and no join on it is selective. Three scalar subqueries for one day's shipments therefore still read the table three times.
Merging at the joins themselves would keep the key filters, and was not built.

## Still slow

| Shape | Core-seconds | DuckDB | Cause |
|---|--:|--:|---|
| A median and a percentile of two columns | 6.5 | 1.1 | Each is a window, which moves and sorts every row |
| `ASOF JOIN` with a filter above it | 6.1 | 1.2 | The filter stays above the window that finds the matches |
| `max_by` of a text | 6.3 | 2.8 | Each row's state is encoded as a string |
| `approx_count_distinct` | 2.5 | 0.9 | It is exact |
| Sums of both sides of a join whose key is hot on both | 2.9 | 5.1 | Every pair is made |
| Two windows by one key, which is hot | 9.6 | 19.5 | After the first, the cold rows move again too |

All but the first are of cold JVMs. A table that is joined to its own totals is still read twice, unless it is a `WITH`.

## Checks

With the rules forced on wherever they are legal, `RandomQueriesTest` and `RandomJoinsTest` ran on fresh seeds: 1,200 queries for `EarlyAggregates`, and 1,400 for `SiblingTotals`, which also ran the written cases and TPC's.
Two differed from DuckDB. One was [its optimizer's fault](fewer-pairs.md#checks), and the other the test's.
DuckDB rounds a union's decimal to the scale of a side with 38 digits, and Daybreak keeps the digits, as [the manual](../docs/sql.md) says.
So the test casts DuckDB's coarser side, but it could not type a side that read a `WITH`. Now it can.
