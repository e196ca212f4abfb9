# A late copy of a command brought back a revoked grant

- **Harm:** lost data
- **Found by:** an independent tester (a model), connectors
- **Test:** `RequestsTest.aLateCopyOfAChangeUndoesNoLaterOne`, `RequestsTest.aLateCopyOfARefusedRequestIsRefusedToo`

## How it showed

The first copy of `team grant` or `table set` was held up, and arrived after a later command had undone it.

## Cause

Clients repeat any request after 3 s, and only submissions had a key.

## Fix

Clients name each call by `Idempotency-Key`. The log keeps a receipt for each caller's last 10,000, refusals too, and applies a change only if it has none. That is a new stored record, and a refusal now waits for one write to the state store.
