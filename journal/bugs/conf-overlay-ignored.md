# A statement's own settings were ignored

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), testing the clients and connectors
- **Test:** `test_gateway.py`, from `test_a_statements_own_settings_hold_for_it_alone` to `test_no_other_catalog_is_taken_for_the_pools`

## How it showed

A time zone in `ExecuteStatement`'s `confOverlay` left the answer in the session's zone.

## Cause

The gateway never read the field.

## Fix

The gateway asks the leader for a copy of the session with those settings, runs the call in that, and merges back only what the call's statements have set.
That costs such a call up to two more requests to the leader. Sending them as the request's `settings` would have saved one, but a `SET` of the same name could then not be told from them.

We went through every field of every request in `hive-service-rpc`.

| Also ignored | Now |
|---|---|
| `use:catalog`, and the catalog in a list of schemas, tables, columns or functions | Refused unless it is the pool's |
| Any other `use:` | Refused |
| A `fetchType` that is neither rows nor the log gave the empty log | It gives rows |
| The user's name, the password within `OpenSession`, and `hive.server2.*` with its proxy user | Still ignored: the token of the transport decides all rights |
| `SetClientInfo`, `getProgressUpdate`, and the names in a question about keys | Still ignored: they change no result, and no table has keys |
