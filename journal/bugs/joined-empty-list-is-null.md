# `array_to_string` of an emptied list was null

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), clients and connectors
- **Test:** `ExpectedRowsTest.clausesAreHonouredOrRefused`

## How it showed

`array_to_string(list_distinct(list(x)), ',')` was null for a group of only nulls. DuckDB gives `''`.

## Cause

It is computed as `string_agg`, which is null if it has no value. But `list_distinct` leaves an empty list.

## Fix

Such a list gives `''` if its group has rows, as `array_join` does.
