# Rules for plain files

Fixes for single misread files had stopped converging: each new sign refused a clean file or let another report pass. These rules replace them.

## Obey what is declared

A `null_text` is null in quotes too, a named `RangeIndex` is a column, Spark's intervals are intervals, and two units never meet.

Reading Arrow's durations as INTERVAL would need no check of queries. It was not built: `took / 1000` would change its meaning in silence,
an INTERVAL holds no nanoseconds, and periods would still need the check. So `MixedUnits` follows a unit through every number that is made of it.
A constant factor of 1,000 or more ends it, since the query then converts. Whether that factor is right is the query's business.

## Refuse an edge row that contradicts the body

`TotalRow` had levels, stacked labels, ids and flags. It now adds up rows by the columns in which they have labels, and refuses a labelled last row
if one number sums several rows of one kind.

The same test is put to the first row, and to the last row that has a number, since a footer may follow a total.

The first proposal was to ask for a number from 100 up, or for every number. By reading, that misses `All,30,3.0`, a sum beside a mean. It also
refuses `Eni,2025,5` above `Total,2025,7`, where the year repeats. Counting the terms tells both apart. The only ids that are such a sum are 1, 2, 3.

Seeded random files had 2 to 5 groups of 1 to 3 rows, with amounts up to 10, 100 or 10,000. Half had subtotals, and half a column of means.
The clean files had the same labels, but random numbers beside them. Each cell counts the refused ones of 1,000.

| | Reports with `Total` | Reports with `All` | Clean with `Total` | Clean with `All` |
|---|--:|--:|--:|--:|
| 0.3.0 | 996 | 41 | 0 | 0 |
| This rule | 1,000 | 1,000 | 5 | 3 |

The cost is that a table of statistics whose corner is a true total needs declared columns. So does a clean file in which a number adds up by chance.

### Totals with no label, or above other figures

That rule still summed `,165`, `Overall,165`, and `Total,165` above `Average,55`. More words and places would never have ended. So the sum is now the evidence, in any of the
last eleven rows with a number, and a label only lowers how much of it is needed: none beside a label, four terms and digits together beside a gap, and three of each otherwise.

Refusing every sum beside a gap was not built, because a query's groups end in their null key, and `a,1`, `b,1`, `,2` is an everyday count. Each cell is of 10,000 seeded files with one column of amounts.

| Rows | Amounts up to | Clean, refused | Clean with a null key last, refused | With a total and no label, refused |
|---|--:|--:|--:|--:|
| 3 or 4 | 10 | 0 | 94 | 8,182 |
| | 100 | 0 | 35 | 9,986 |
| | 10,000 | 0 | 1 | 10,000 |
| 5 to 30 | 10 | 0 | 2 | 10,000 |
| | 100 | 0 | 1 | 10,000 |
| | 10,000 | 0 | 0 | 10,000 |

Two shapes stay data, since clean files have the same bytes often enough that refusing them would be the greater harm:

- Short sums, such as `Oslo,2`, `Lyon,4`, `,6`, and under an unknown label round ones, such as 100, 200, 300, 600.
- Subtotals with no grand total. That is how a table of statistics is published, with a `Total` for each country, and its readers filter on that value.

A review refused a third: a sum with negative terms under an unknown label, which only cost had excused. So [each split adds up its own rows](splits-add-up-csv.md).

### Titles

A title was known by a colon or a gap, and a usual name. Now a record of words above a column of numbers is enough, and so
`name,size`, `ann,large`, `bob,5`, `cy,7` needs `header=true`. The look goes 100 records down, so that a column of mixed codes seldom passes for numbers.

## Partition folders

If examined files hold a partition column, no folder is ruled out unread, however large the table is. For one day of 100 in 20,000 Parquet files that
was [measured earlier](manual-reread.md) at 24.1 CPU s against 14.7, and text is read whole. Declaring the partition column ends the check.

In a table of over 2,048 files of which no examined one holds the column, an unexamined file in a folder that is ruled out could still hold it.
To see that, every query on every large table of Spark's or Hive's would have to open every file. That was not built. The row counts under its
folder's value, as it does in DuckDB 1.5.1, and a query that reads the file fails.

## Logs that cannot be read

Refusing all files below any closed folder would stop every pool whose credentials reach one prefix. So a closed log counts in two cases: the folders
beside it are open, which shows that it was singled out; or it is where the log of these very parts would be. A log that is kept elsewhere, of files with
everyday names, leaves no trace that a reader could find.

## Three reports that are no bugs

A model that had written none of this code ran each case.

| Case | DuckDB 1.5.1 | pandas 3.0.6 | Daybreak 0.3.0 |
|---|---|---|---|
| `max` of `9 days` and `10 days` | `9 days` | The same | The same |
| `max` of `9 days, 1:00:00` and `10 days, 1:00:00` | The first | The same | The same |
| `max` of `9 days 00:00:00` and `10 days 00:00:00` in JSON | The first | The same | The same |
| Rows of `0 days 01:00:00` and `3 days 02:00:00` below `'10 days 00:00:00'` | 1 | The same | The same |
| `max` of `1.200`, where another partition has a late `4,55` | 1.2 | The same | The same |

Nothing is declared, the bytes that are read are also those of a clean file of labels or weights, and the answer is right for that file.
The old advice was wrong, though: `'9 days, 1:00:00'` casts to no INTERVAL until its comma is removed.
