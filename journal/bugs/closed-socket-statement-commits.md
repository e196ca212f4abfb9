# A closed socket did not cancel a waiting statement

- **Harm:** lost data
- **Found by:** an independent tester (a model), testing the promises
- **Test:** `test_gateway.py`, `test_a_socket_that_closes_during_a_call_cancels_its_statement`

## How it showed

A killed client's overwrite replaced its table.

## Cause

The thread that reads the socket was waiting for the statement.

## Fix

Calls run on another thread.
