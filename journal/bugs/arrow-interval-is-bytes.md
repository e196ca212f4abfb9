# query_arrow gave an interval as raw bytes

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), testing the clients
- **Test:** `test_rows.py`, `test_arrow_gets_intervals_as_durations`
- **Open** as `arrow-refuses-interval`: one that is negative or has microseconds (`test_arrow_gets_any_duration`, expected to fail)

## How it showed

A difference of timestamps came as twelve bytes.

## Cause

pyarrow does not read Parquet's INTERVAL.

## Fix

The client makes durations of them, at any depth. One that Parquet cannot hold still fails its job, with the cause.
A later tester (a model) met that with a difference of timestamps. The value could travel as a struct with its microseconds, but under a new kind of output, since other readers of `rows:parquet` expect an INTERVAL. That was not tried.
