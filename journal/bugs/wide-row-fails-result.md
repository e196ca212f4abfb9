# A row of over 2 MiB failed its result

- **Harm:** unjust failure
- **Found by:** an independent tester (a model), testing reports
- **Test:** `test_gateway.py`, `test_rows_arrive_that_no_csv_file_could_have`

## How it showed

The job advised Parquet, which a SQL client cannot ask for.

## Cause

A result had the limit of a CSV file that a scan must read again.

## Fix

Results have a format of their own, `ROWS`, without it.
