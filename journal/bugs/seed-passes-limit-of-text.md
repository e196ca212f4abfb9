# A dbt seed of 6,000 rows was refused

- **Harm:** unjust failure
- **Found by:** an independent tester (a model), testing the clients
- **Test:** `test_gateway.py`, `test_a_seeds_batch_of_ten_thousand_rows_loads`

## How it showed

Its statement had 0.3 MB, and the manual allows 1 MiB.

## Cause

The lexer had a lower limit than a request.

## Fix

Both are 1 MiB.
