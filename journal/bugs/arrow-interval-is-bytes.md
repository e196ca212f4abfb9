# query_arrow gave an interval as raw bytes

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), testing the clients
- **Test:** `test_rows.py`, `test_arrow_gets_intervals_as_durations`

## How it showed

A difference of timestamps came as twelve bytes.

## Cause

pyarrow does not read Parquet's INTERVAL.

## Fix

The client makes durations of them, at any depth. One that Parquet cannot hold still fails its job, with the cause.
