# False bounds from fastparquet hid rows

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), connectors
- **Test:** `DoubtfulFootersTest.aFalseMinimumHidesNoRow`

## How it showed

`x = 9` found no row in a pandas categorical of 5, 9, 1 and 7 that fastparquet wrote with `stats=True`.

## Cause

fastparquet gives the first and last category as the bounds. Every writer but Polars was believed.

## Fix

`StatisticsTrust` lists the writers that are believed: parquet-java, Arrow for C++ and Rust, Impala, DuckDB and Daybreak.
A list of bad writers would grow only by wrong answers. **Cost:** no row group of any other writer's file is skipped.
