# Each `AT TIME ZONE` multiplied the work of those inside it

- **Harm:** never ends
- **Found by:** an independent tester (a model), clients and connectors
- **Test:** `ExpectedRowsTest.edgeValuesAreRight`

## How it showed

The start of a local day for UTC times takes four `AT TIME ZONE` in one expression. On a million rows that was not done after 70 s. Five were refused as too large.

## Cause

The search for a zone's offset wrote its argument out eight times, even for UTC. So each zone made nine copies of all inside it.

## Fix

A fixed zone adds a constant, and copies nothing. Any other makes three copies. The tester's job now takes 2 s with the command's start.
Copies still multiply, so a long enough chain of named zones is slow or refused, until a subquery cuts it. A kernel for the whole shift would end that.
