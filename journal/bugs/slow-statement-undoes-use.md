# A slow statement undid another's USE

- **Harm:** lost data
- **Found by:** an independent tester (a model), testing the design
- **Test:** `test_gateway.py`, `test_a_slow_statement_undoes_no_other_change_of_the_session`

## How it showed

A slow `SET VAR` put its connection back in the old schema, and a `DELETE` emptied the wrong table.

## Cause

Each statement brought back its whole session.

## Fix

If the session has moved on, the leader merges in only what the statement changed.
