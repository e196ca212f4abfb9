# query_arrow gave an interval as raw bytes

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), testing the clients
- **Test:** `test_rows.py`, `test_arrow_gets_intervals_as_durations` and the three after it

## How it showed

A difference of timestamps came as twelve bytes.

## Cause

pyarrow does not read Parquet's INTERVAL.

## Fix

The client makes durations of them, at any depth.

A later tester (a model) found that one that is negative or has microseconds still failed its job. The client now asks for `rows:arrow`, in which a duration is a struct of its microseconds.
`rows:parquet` stays as it was, since its other readers expect an INTERVAL. The client asks for that if it is refused, as by 0.4.0 or under an older client's key. So a wrong query is sent twice.
