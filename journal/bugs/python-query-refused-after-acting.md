# Python's query raised Refused after it had acted

- **Harm:** false statement
- **Found by:** an independent tester (a model), testing the clients
- **Test:** `test_rows.py`, `test_a_statement_without_rows_gives_none`

## How it showed

`query("INSERT …")` committed, and advised submitting it in another form.

## Cause

It asked for rows that there were not.

## Fix

It gives no rows, as `daybreak sql` does.
