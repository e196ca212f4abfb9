# Is anything slower than 0.3.0?

## Method

The machine was an Intel Xeon at a load of about 80 on 32 cores, so these are CPU times. Running both builds at once was useless for single features: equal ones differed by up to 90%.
So two JVMs took turns on the same two cores, one run each and four times or more, and their compilers' threads were left out. A tenth either way is still noise, and now and then a half.
Whatever looked over 15% slower was run again. All 165 outputs had the bytes of 62225b15.

## Features, on 2 million rows

| Over 62225b15 | c44a21d5 | a78995ef | Cause |
|---|---|---|---|
| Geometric mean | 1.02 | 0.99, and 1.00 on 10,000 rows | |
| A join of two large sides; `EXCEPT ALL`; a running sum | 1.23, 1.24, 1.28 | Within the noise | The one-process run wrote dense blocks, which it sends nowhere. It now does so only when it stands in for several workers |
| Reading every column of a CSV file | 1.29 | **1.11** | [Each split adds up its rows](splits-add-up-csv.md). Reading whole numbers and checking short text as words won most of it back |
| A bare `sum` of one of its columns | | **1.48, 1.57** | The same. It is the price of never adding a total twice, and declared columns avoid it |
| Variance of many groups; several `DISTINCT` aggregates | 1.16, and then 0.94; 1.09 | 0.89; 1.05 | Noise. One earlier run had shown 1.45 and 1.30 |

## Two real workers

Cells are their core-seconds. TPC-H and the hot keys ran both builds at once, and the tight night in turns, with every answer checked.

| | 62225b15 | Now | Commit |
|---|---|---|---|
| TPC-H at scale 2, cold | 23.0, 21.4, 25.1 | **23.9, 24.9, 26.3** | a78995ef |
| Warm | 11.9, 12.8, 12.1 | 11.8, 12.7, 12.8 | |
| Hot keys at scale 0.3, cold | 46.0, 44.7, 37.9 | 43.6, 43.4, 34.7 | c44a21d5 |
| Warm | 32.2, 27.6, 36.6 | 28.4, 23.1, 31.5 | |
| The night at scale 0.4, in 900 MB, on capped disks | 69, 85, 89 | 66, 79, 80 | c44a21d5 |
| Its makespan, s, which other work disturbed | 37.9, 36.2, 38.6 | 43.9, 39.8, 35.4 | |

Cold TPC-H took more in eight pairs of nine, by 4% at the median. That is half a second a worker, mostly in the compilers. A cold leader takes about 2 s more, 0.7 of them as it starts, and a warm one the same.
We found no one cause, and take it to be the larger program.
