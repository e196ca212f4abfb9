# A failed call forgot its settings

- **Harm:** lost data
- **Found by:** an independent tester (a model), testing clients
- **Test:** `test_gateway.py`, `test_a_failed_call_keeps_what_its_earlier_statements_set`

## How it showed

After `SET …; INSERT …; <typo>` the setting was undone, so the mended overwrite of one day emptied the others.

## Cause

Only a script that succeeded logged and returned its session.

## Fix

Every end returns the session as the failed statement found it. Statements that are bound at submission become a job if they fail after changing it.
