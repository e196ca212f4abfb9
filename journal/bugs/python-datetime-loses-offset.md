# A Python datetime lost its zone or its time of day

- **Harm:** lost data
- **Found by:** an independent tester (a model), testing the clients and connectors
- **Test:** `test_client.py`, `test_a_datetime_keeps_its_zone_and_its_time_of_day`

## How it showed

Two equal datetimes in different zones deleted different rows. No release had it.

## Cause

Parameters travel as text, and [text now becomes a time as in DuckDB](text-as-time-differs-from-duckdb.md).

## Fix

The client names a datetime's type in a further parameter, and `$name` is then a literal of that type, as with DuckDB's own client. A key does not depend on that parameter, so a retry across an upgrade finds its job.
Moving the value to UTC in the client would not have mended a `DATE` beside it. Typing every parameter that looks like a time would have broken comparisons with text.
The cost is that a datetime beside a text column needs a cast, and that the client must be upgraded with the pool.

The next tester (a model) found that `TIMESTAMP $name` still read the text, which `TimeParametersTest` now covers.

A value with no type was [mended later](old-clients-datetime-loses-offset.md).
