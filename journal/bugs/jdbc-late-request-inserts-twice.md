# A JDBC request that arrived over 32 calls late ran again

- **Harm:** doubled rows
- **Found by:** an independent tester (a model), testing the clients and connectors
- **Test:** `test_gateway.py`, `test_a_copy_of_a_numbered_call_gets_the_first_reply`

## How it showed

A proxy delivered the first copy of an `INSERT` 3 s late, after the program had read 40 pages.

## Cause

A session remembered only its last 32 messages.

## Fix

A call whose number is no later than that of a forgotten one is refused. So a client cannot begin its numbers again within a long session.
