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

That is still over the goal of 3x. The query keeps seven sums, about 160 floating-point operations a row.
 Cutting a batch's values on a common grid, so that plain
additions are exact, might save a third; it was not built. A plain sum of doubles is 1.9x to 2.4x DuckDB's time.

Integer and decimal sums are a long, with two more words that exist only once some group has carried.
Only the final total is checked against 38 digits, so order cannot decide whether a sum overflows.
