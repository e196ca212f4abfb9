# Checking the caveats on SQL and files

A model that wrote none of them read `sql.md`, `engine.md` and `files.md`, and ran about 150 small inputs through `reference` to try their caveats.

**Not tried:** those on Parquet's types and statistics, tables of over 2,048 files, outputs, limits of size, memory and hot keys, and all figures.

## What the caveats hid

| Caveat | What it hid | Now |
|---|---|---|
| Two parameters are compared as text | `$a < $b` was false for 9 and 10 | [The job fails](bugs/parameter-misses-09-still.md) |
| `least` of two parameters is checked | Not from four digits, nor with a sign or a fraction | The same |
| Parameters that meet no other value are text | `max` of `VALUES ($a), ($b)` was 9 for 9 and 10 | [The job fails](bugs/column-of-parameters-is-text.md) |
| Intervals are DuckDB's | `INTERVAL (1.5) HOUR` was one hour | [It keeps the half](bugs/interval-drops-fraction.md) |
| Arithmetic on an infinite time fails | `median` gave the year 148133 | [It fails](bugs/median-beside-infinity.md) |
| An integer in `<` is not rounded | A decimal beside a `FLOAT` was | [It keeps its hundredths](bugs/amount-ordered-as-float.md) |

The other caveats that were tried held.

## What stays silent

| Case | Why it was left |
|---|---|
| `strptime('31/01/26', '%d/%m/%Y')` is in the year 26 | The query states the format |
| `month = trim($m)` and `$a < '10'` compare text | They ask for text |
| `count(substr(x, 1))` counts `N/A`, where `count(x)` is refused | The query takes the text apart |
| JSON strings `"9"` and `"10"` are ordered as text | The file says that they are text |
| A last row whose label is a total in another language is a row | Six languages are known |
| `1.200` is 1.2 in a file with no semicolons and no decimal commas in its sample | Nothing speaks against it |

## Variants of sample files

One CSV, one TSV and one JSON Lines file were written again as people and spreadsheets save them: 78, 70 and 59 variants. Each ran under a
query of aggregates, and under `SELECT *`. None crashed Daybreak.

| Outcome, where it was not the clean file's | Variants |
|---|---|
| A wrong number, now [refused](bugs/thousands-points-between-tabs.md) | Thousands points in the TSV |
| Refused, with the cause | Titles, totals, empty last rows, fences, a JSON array, comments, an empty file, a missing column. Where the answer depends on them: `n/a`, a row of units, numbers and dates in other spellings |
| Another value, as the file has it | Text in another case, width or Unicode form, or with spaces or a period; `12.0` for `12`; dates as serial numbers; `""` for an empty field when all are quoted; an unnamed last column after a trailing delimiter |

`SELECT *` copies doubtful text as it is written, and a row of units as a row.

## Random queries

Two seeds had five answers that were judged wrong. In each, DuckDB's set operation rounded a finer decimal to the scale of a sum. `UnroundedSets` now casts
the coarser side for DuckDB, by DuckDB's own types, and all five then agree in types and values.

| Seed | Agree, of 700 general and 700 forms | Wrong | Only Daybreak fails |
|---|---|--:|--:|
| 268114 | 685, 698 | 0 | 2 |
| 731905 | 685, 699 | 0 | 0 |
| 444960 | 684, 695 | 0 | 0 |
| 235141 | 682, 698 | 0 | 1 |
| 335235 | 683, 695 | 0 | 2 |

Each of those failures is an overflow, which DuckDB's plan did not compute. In the other queries both or only DuckDB failed, a type alone differed,
or DuckDB agreed once its optimizer was off.
