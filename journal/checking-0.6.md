# Checking that nothing came back in 0.6.0

A model that wrote none of the product ran these on real processes, on a loaded machine. Its own programs are not in this repository. No run lost a row or gave a wrong answer.

## New code, against an oracle

| What | Commit | Faults | Result |
|---|---|---|---|
| Random queries aimed at the rewrites of joins, totals, windows and quantiles, against DuckDB | 210bd811, 6d8d466a | 16 killed workers | 1,095 right, and 4 refused by name |
| Loads, `UPDATE`, `DELETE`, `MERGE` and upkeep of tables of 30 columns, against DuckDB | 6d8d466a | 6 killed nodes | 263 of 263 right |
| Nights that change a folder in ways that do not commute, cancelled and resumed, in a REST catalog and a warehouse | 210bd811, 6d8d466a | 107, of every kind | 12 of 12 right, as were 718 looks meanwhile |
| An upgrade from 0.5.0 with 14 jobs waiting, running and committing: in a warehouse, in a REST catalog, and with every folder lost | 210bd811, c6021b84 | Held commits, and kills | Each acted once |
| Quantiles of 0.0 and −0.0, the latest rows of a wide table, and `rand(7)`, against `reference` | c6021b84 | Wiped workers | The same bytes |

A [slow store under steady loss](losses.md#a-slow-store-under-steady-loss) did not finish in time.

One false alarm: the median of a group of 0.0 came out as −0.0. DuckDB had written that input, and had stored −0.0 there. With pyarrow's file it is 0.0.

## The changelog's recipes

Thirteen were run on rows that 0.4.0 or 0.5.0 had damaged, or whose files were deleted by hand. Reading them had shown no fault, but these did not recover the rows:

| The bug | What the recipe did |
|---|---|
| A nested time compared as text | The `DELETE` took the wrong rows again, since a stored table keeps that field as text |
| A `MERGE` on nanoseconds | `DISTINCT` kept the copies whose other columns differ |
| `NOT` of `IN` | The named rewrite gave the rows that 0.5.0 had stored, and not Spark's |
| A view of 0.4.0 | Created again, it gave 0.5.0's values |
| A script that acted again | It had dropped its table, so no snapshot was left |
| A late `PURGE` | A table that lacks its files can be neither overwritten nor replaced, only dropped |

`rollback_to_snapshot` also refuses to cross a `CREATE OR REPLACE`. The recipes for a cached check and a quoted empty field were not run here.

Two more were run on 0.5.0, and then at f3f07a6f or shortly before it. That for a racing `LIKE` mended five kinds of `ALTER`.
That for an erased log fell short. In both runs that kept the coordinators' folders their logs had parted, and the upgrade kept that. In the one that killed leaders, `daybreak jobs` lacked another job after each change.
An upgrade with all folders emptied and `--state-is-current` gave one list under three leaders. A forgotten append that was sent again under its key was refused, and did not double.
