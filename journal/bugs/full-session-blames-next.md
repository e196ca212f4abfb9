# A session that had grown too large was blamed on the wrong statement

- **Harm:** a false statement
- **Found by:** not recorded. It was a listed known issue
- **Test:** `ScriptRunTest.theStatementThatOverfillsTheSessionIsBlamed`, and its namesake in `test_gateway.py`

## Cause
A session's size is judged when it is logged, after a whole run of statements that only change it. The failure went to the first of that run, which after a `SET VAR` from a query is the next one.

## Fix
The leader then bisects the run, in at most ten further bindings of it. Compressing the session after every statement would cost each script that much.
