# JDBC's repeated calls acted twice

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), testing clients
- **Test:** `test_gateway.py`, `test_a_copy_of_a_numbered_call_gets_the_first_reply`

## How it showed

After one lost HTTP reply, an `INSERT` ran twice, or a query gave no rows.

## Cause

The driver sends the call again, and the gateway took the copy for a new one.

## Fix

The driver numbers its calls, so an equal message gets the kept reply. That needs no cookie.
