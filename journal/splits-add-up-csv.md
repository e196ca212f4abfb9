# Splits add up their CSV rows

A small CSV file was added up whole, to see whether an edge row is [its total](plain-file-rules.md). A large one was read again, at 2.7 MB/s, only if the row
was larger than its neighbours. That guess missed a ledger's small balance, with an unknown label or none, and any total whose negative terms lie far from the edge.

| Option | Verdict |
|---|---|
| A lower bar for the second read | A balance can be as small as any entry, and the one negative entry can be anywhere. No look at a part of the file settles it |
| The first split that sees a negative amount adds up the file | Exact, but one core would read all of every clean file that has a signed column. Not built |
| Add up only the columns that the query reads | `count(*)` would count the row, and a file's fate would depend on the query. Not built |
| **Every split adds up its own rows** | Built. No file is read twice, and the guesses are gone |

A task judges a file that it read whole. Otherwise the sums and the edge rows travel in its run's summary, and the stager joins them once the stage is complete, before anything
reads it. That message names a byte and no line, since the stager does no I/O. The leader holds one record for each task and file that was cut, so this part of a summary grows with the stage.
A record of four columns takes about 150 bytes and its URL. They are [bounded by longer pieces](bugs/csv-sums-grow-with-tasks.md).

## Clean files with signed columns

The exact rule tries twelve rows in every column, and a sum whose terms cancel is about as large as one of them. By estimate, with the old allowance for rounding, about half of all files of 768 embedding
columns or of 30 centred ones would have been refused. So would a journal whose last entry has two equal legs. Where terms have both signs, and the row has no label and no gap:

- the match must be too close for chance, as below;
- a column that comes to zero with the row does not count;
- rounding may explain five standard deviations, and not the worst case. That holds for labelled rows too.

At first a quarter of the signed columns had to add up. That read a row as data which summed one column and averaged four. Letting one exact sum do still missed rounded ones.

Now each match has a chance, from its distance, the number of terms, and its size beside the largest term. It is multiplied by the columns and rows that were tried, and must be under 1/n for n signed columns.
By estimate, no fixed bar would do: 1/20, which catches every match in a narrow report, refuses 30% of embeddings with six decimals.

Two more kinds of rounding were not allowed for at all, even beside `Total`: terms rounded to whole numbers, and a total with fewer decimals than its terms. With the first, powers of two needed an exception.
That at first passed any rounded total of twice the largest term, and so a split into a half and two quarters. The shortfall must now be the series' least term.

Each cell counts the refused ones of 500 seeded files of normal numbers. The total is of one column only, which is the hardest case.

| Columns, rows | Deviation, decimals | With a total, before | After | Clean, before | After |
|---|---|--:|--:|--:|--:|
| 5, 12 | 1,000, 1 | 199 | 500 | 0 | 2 |
| 5, 12 | 1,000, 0 | 191 | 500 | 5 | 29 |
| 16, 200 | 1,000, 1 | 38 | 500 | 0 | 7 |
| 40, 30 | 1,000, 2 | 115 | 500 | 0 | 4 |
| 30, 100 | 1, 2 | 93 | 500 | 13 | 22 |
| 30, 100 | 1, 4 | 66 | 500 | 0 | 11 |
| 128, 100 | 0.09, 6 | 69 | 499 | 0 | 7 |
| 768, 100 | 0.036, 6 | 70 | 430 | 3 | 3 |
| 768, 100 | 0.036, 8 | 79 | 500 | 0 | 1 |

So more clean files are refused, most of all short ones of signed whole numbers. We prefer that to a doubled sum, since the message says what to do.

## The cost

It is **not free**, since every number of the file is now read, also in columns that the query leaves out. A table with declared columns pays nothing.
These are CPU seconds of `sum` over one column, the worst case, in one process. Each is the least of four runs, made side by side on a loaded machine.

| File | No sums | Sums, a byte at a time | Eight bytes at a time, in the tokenizer too |
|---|--:|--:|--:|
| 221 MB, a name and an amount | 1.69 | 2.48 | 2.23 |
| 254 MB, eight mixed columns | 0.98 | 1.73 | 1.70 |
| 185 MB, 21 columns of numbers | 1.10 | 2.59 | 1.72 |

The grammar of amounts is three regular expressions. `AmountShape` asks it once for each shape of field, such as `$#,###.##`, so that it is not written a second time for bytes.
