# A repeated column took another's name

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), testing the clients
- **Test:** `test_gateway.py`, `test_a_repeated_name_takes_no_other_columns`

## How it showed

With two columns `address` and a real `address_1`, JDBC gave the second `address` for `address_1`.

## Cause

Repeats were numbered from the left, which is DuckDB's rule.

## Fix

In Spark's dialect a suffix passes over every name that the query has.
