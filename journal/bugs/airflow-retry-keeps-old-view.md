# An Airflow retry followed a job whose view had changed

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), testing the fixes to clients and connectors
- **Test:** `test_compare.py`, `test_a_job_has_changed_once_a_view_or_function_that_it_used_is_replaced`

## How it showed

A view was corrected between two tries, and the task succeeded with the old definition's rows.

## Cause

A job's digest had only files and columns.

## Fix

It also has the stored views and functions that were used, for queries and scripts alike.

The first fix excused every name that the script itself defines or drops. An independent tester (a model) showed that this hid others' changes. Now a view's receipt decides, and a table's last statement.
