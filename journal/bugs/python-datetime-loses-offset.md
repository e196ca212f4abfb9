# A Python datetime lost its zone or its time of day

- **Harm:** lost data
- **Found by:** an independent tester (a model), testing the clients and connectors
- **Test:** `test_client.py`, `test_a_datetime_keeps_its_zone_and_its_time_of_day`

## How it showed

Two equal datetimes in different zones deleted different rows. No release had it.

## Cause

Parameters travel as text, and [text now becomes a time as in DuckDB](text-as-time-differs-from-duckdb.md).

## Fix

The first fix (5365edc2) had the client name a datetime's type in a further parameter, which made `$name` a literal of that type, as with DuckDB's own client.
Moving the value to UTC in the client would not have mended a `DATE` beside it. Typing every parameter that looks like a time would have broken comparisons with text.

Testers (models) then found five faults in it. `TIMESTAMP $name` and `DATE $name` still read the text. Mending the first made time travel refuse it.
`$name::DATE` was the day in UTC, and not 0.4.0's. And since a key had to find its job across a client's upgrade, a datetime's key and `compare` answered for its text, whose day differed.

So the types were removed, once [every parameter kept its offset](old-clients-datetime-loses-offset.md). A datetime is text again, and its day and hour are those of its own zone, as in 0.4.0 and in Python.
The test had asserted the hour in UTC, and now asserts that one. `test_a_datetime_has_its_own_day_as_its_text_does` has the rest.
