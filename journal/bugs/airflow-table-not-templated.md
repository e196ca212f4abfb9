# Templates in a `Table` were not rendered

- **Harm:** misleads
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `test_retries.py`, `test_a_table_is_rendered_as_a_copy`

## How it showed

`Table("s3://lake/sales/{{ ds }}")` failed with "Not a valid glob".

## Cause

Airflow renders only objects that have `template_fields`, and does so in place.

## Fix

The operator renders a copy of each `Table`, which stays frozen.
