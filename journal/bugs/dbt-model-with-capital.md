# A dbt model with a capital was built only once

- **Harm:** unjust failure
- **Found by:** an independent tester (a model), testing the clients
- **Test:** `test_gateway.py`, `test_dbt_finds_a_model_that_has_a_capital`

## How it showed

Every later run stopped with "found an approximate match".

## Cause

dbt looks for names in lower case, as Spark's metastore keeps them, and the list kept their case.

## Fix

`SHOW TABLE EXTENDED` gives them in lower case, unless two differ only in that.
