# A property put metadata in another team's folder

- **Harm:** security
- **Found by:** an independent tester (a model), testing the guards between teams
- **Test:** `test_guards.py`, `test_no_property_puts_metadata_outside_the_grant`

## How it showed

A REST catalog followed `write.metadata.path` from `CREATE TABLE`, `ALTER TABLE` and `CREATE VIEW`.

## Cause

Only statements that write rows looked at it.

## Fix

Every change of the catalog that sets it needs the right to write there.
