# Jackson kept users' names outside every budget

- **Harm:** pool down
- **Found by:** the author of another fix, by reading
- **Test:** `CodecTest.noNameIsKeptFromOneMessageToTheNext`, `JsonTest.noNameIsKeptFromOneRequestToTheNext`, `JsonNamesTest`

## How it showed

It was not reproduced on a pool. Each of four shared factories could keep 6,000 names of 50,000 characters.

## Cause

A factory keeps a table of the names that its parsers have met.

## Fix

Messages and records are decoded with no table. A request, a Databricks commit, and each MiB of JSON Lines have a factory of their own: without
a table, the JSON parser would give no byte offsets and accept bad UTF-8. Iceberg's own factory, for tables' metadata, is unchanged. The cost in time was not measured.
