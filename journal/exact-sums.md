# Sums that do not depend on order

A sum of doubles must have the same bits however its rows were split, so it is held exactly and
rounded once. Variance, covariance and correlation come from exact sums of x, y and their products, so
they lose nothing to cancellation either.

| Design | Bytes a group | `stddev` and `corr` together, against DuckDB on one core |
|---|--:|--:|
| A window of six 32-bit digits, placed at the group's first value (151e241) | 56 | 6.9x slower (2M rows) |
| Two doubles, or three for products, each taking the rounding error of the one before (kept, 42df017) | 17 | 2.9x to 5.2x slower, median 3.8x (10M rows, three runs) |

Both send what does not fit to a full fixed-point number of 600 bytes, which few groups need. We chose
digits first because integer additions look cheaper than six floating-point operations. But cutting a
double into digits takes shifts, sign handling and a range check, and a correlation does it eight times a
row. The doubles also round for free: the exact sum of two is what one addition rounds.

The query keeps seven sums, about 160 floating-point additions a row, and its time is what two adders
need for them. Two ways to make fewer were tried, at 4M rows on a busy machine:

| Design | `stddev` and `corr`, ms | DuckDB, ms |
|---|--:|--:|
| Three doubles for products | 143 to 168 | 45 to 48 |
| Cut each batch on a common grid, and add the multiples as longs (15a5e2d) | 148 to 170 | 42 to 48 |
| A product is two ordinary sums, of its rounded value and of its error; the second addition is only checked for exactness (kept, 557f84c) | 141 to 155 | 46 to 48 |

The grid was expected to halve the time, with vector instructions. But the query needs 19 cuts a row,
and each still adds to its group's total through memory, at 1 ns a cut. The kept design needs about
100 additions, and less code. It gains a tenth, which leaves the query at about 3x.

**Many groups were worse, and had not been timed.** With 400,000 groups `stddev` took 7.2x DuckDB's time,
and a moving `stddev` 3.5x, because every result was worked out in `BigInteger`s. `NearSum` now does that in
three doubles with a bound on its error, and gives way to the `BigInteger`s only if the bound cannot settle
the rounding, so the bits are the same. A lone row's state is its 8 bytes, not its sums. The two then took 2.1x
to 2.6x, and 1.0x.

Integer and decimal sums are a long, with two more words that exist only once some group has carried.
Only the final total is checked against 38 digits, so order cannot decide whether a sum overflows.
