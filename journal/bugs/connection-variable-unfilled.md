# A connection's variable could name only those that sort before it

- **Harm:** unjust failure
- **Found by:** an independent tester (a model), testing the operator's tools
- **Test:** `test_gateway.py`, `test_a_connections_settings_are_values`

## How it showed

`path=/in/${day}` was filled in, and `path=/in/${today}` was not.

## Cause

They were set in the order of their names, since Thrift's map has none.

## Fix

Each is set after those that it names.
