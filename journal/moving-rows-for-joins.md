# When to copy a join's side, and when to set a hot bucket apart

Figures are CPU seconds of one job through `reference` at scale 1.25, cut for 8 workers of 2 slots, third
round in one JVM, one run each, with the variants side by side on a busy machine. Unchanged plans varied by
up to 15%.

## Copy or spread

The first rule (e43860b) copied a side whenever building it on every worker cost less than moving the
other side. It ignored what a probe costs. A week's shipments are 1.15 M rows, a table that misses every
cache, and 23 M scans probed it.

| Job | Copy | Spread both sides |
|---|---|---|
| `customer_reach_week` | 5.0 | 3.6 |
| `lane_load_week` | 3.1 | 2.5 |
| `customer_ledger_week` | 3.1 | 2.6 |

So moving a row into a lane that fits the cache is cheaper than one miss. A side of over 524,288 rows is
now copied only if the other is 32 times larger for each worker of the crew, or so large (over 537 M rows)
that moving it means real disk writes. That last limit is reasoning, not measured. The price is network
bytes, which loopback hides.

## Rows a bucket

| Rows aimed at | `billing_gap_month` | `customer_revenue_month` | `hub_dwell_week` | `last_status_week` |
|---|---|---|---|---|
| 65,536 | 12.9 | 5.4 | 3.6 | 3.6 |
| 131,072 (**kept**) | 12.1 | 6.2 | 4.1 | 3.4 |
| 524,288 | 12.4 | 5.3 | 3.8 | 3.5 |

No difference beyond the noise: more buckets make the scatter dearer by what they save the consumer.

## DISTINCT: by key, or by key and value

Spreading by key and value is safe from a hot key, but the upper aggregate then needs a second full move.
Spreading by key alone saves that move and pins a hot key. The stager does the second, looks at the
histogram, and spreads only a hot bucket again by key and value.

At first any bucket of twice a split's size counted as hot. That fired on `customer_margin_month` for a
bucket worth 0.1 s, and since a union of cold and hot parts is spread by nothing, it cost the next
aggregate a move of 3.7 s. A bucket is now set apart only if it alone would take over twice what the whole
pool needs for the stage.

## Join order

Greedy, by smallest estimated result, with semi, anti and outer joins in the same contest. Parquet footers
rarely have distinct counts, so a join's selectivity takes the side with the smaller bound on its keys to
hold the key that the other refers to. Dynamic programming was not built: of the ten costliest TPC-H plans
at scale 10, read stage by stage, none had a large intermediate result that another order would avoid.
