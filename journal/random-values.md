# Random values that survive lost work

## The problem

`rand`, `uuid`, `TABLESAMPLE` and `monotonically_increasing_id` were refused. Any split may be done again, on a pool of another shape, and must give the same rows. Spark seeds a generator for each partition,
so its values change with the partitioning, and a retry can lose or double rows.

## Options

The last was built, and later the second for [some draws](#cost).

| What names a row | Why not |
|---|---|
| Its split, and its place there | Splits depend on the pool, and a place after a move depends on arrival |
| Its file, and its number there | It moves no rows, so it would be the fastest. But each reader must number rows in pieces of text, and each join, union and grouping must pass the name on |
| A hash of its columns | Equal rows would draw alike |
| Its rank among all rows | One global sort for a salt |
| A hash of the columns that the query uses | `randomSplit`'s halves would overlap once they are used for different columns |
| **A hash of all its columns, and its place among the rows with that hash** | Chosen |

Equal rows cannot be told apart, so it does not matter which gets which place. Two different rows with one hash get different places too.

## How it is bound

A call stays an expression while it is bound, so that grouping, aliases and casts need no new case. `Relation` then replaces it by columns of a window, which the optimizer already treats rightly.
The rest is ordinary arithmetic on `xxhash64`, which may be copied and moved freely. A call that would need two operators is refused.

The clock was the first candidate for a seed, since it is logged. But two scripts that are bound in one step of the leader share it, and would insert the same UUID. The job's id is the seed.

One seed is often used throughout a program. A sample of a sample would then keep every row, and `rand(42)` of a sample with the seed 42 would be small. So samples draw from a stream of their own,
and the hash includes how many draws lie below. A sample of a sample that was written to a table still repeats its choice, which the manual says.

## Which columns name a row

"All its columns" was wrong. The [check of PySpark](pyspark-promises.md) showed the last row below, probes beside Spark 4.1.2 the first and third, and a review of the fix the second.

| The frame | What went wrong | Now |
|---|---|---|
| Has `current_timestamp()` or an unseeded draw, and is then split | Each action has its own clock. Of 300 rows, `randomSplit`'s halves held 233, and 75 were in both | Columns that are made of those are left out of the hash |
| Is the same, and is cached between its two halves | The first fix lost track of such a column once it was stored | A cache notes which of its columns are such, and how many draws lay below it |
| Carries a dropped column for a later filter, or loses it to a cache | `uuid()` gave other keys to the same rows in two uses of one frame | Only the columns that it shows count, in their order |
| Has `expr("uuid()")`, which the client does not seed | A join with its own totals lost rows | The server seeds it from the session and the step's id (`Seeds`) |

Leaving out every constant, or every computed column, would need no tracing. But a cache turns those into stored columns, so `cache()` would then move rows between the halves.
Rows that differ only in a column that is left out get their places by it, so work that is done again still draws the same.
Spark Connect keeps the values of `expr("uuid()")` only while its cache of plans has the frame, and classic Spark always. Daybreak follows the latter, at the cost of a seeded draw.

## Cost

All columns are read and hashed, and the needed ones move once. A `uuid()` for each row took 3.5 times DuckDB's CPU.

So a draw with no seed of its own, straight over a scan, names its row by a hash of the file's path and its number or offset there (`PlacedDraws`). That takes [1.3 times](cheaper-tables.md).
A seeded draw keeps the hash of the columns, so that it picks the same rows after a table has been rewritten. A table that lists one file twice keeps it too.
