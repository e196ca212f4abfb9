# One damaged table failed `SHOW TABLES` of its schema

- **Harm:** an unjust failure
- **Found by:** an independent tester (a model), of the part "operator"
- **Test:** `CreationsTest.aDamagedTableFailsNoList`

## How it showed
After an upgrade, a warehouse's table whose metadata 0.4.0 had made unreadable failed every list of its schema as `BAD_DATA`.

## Cause
A list reads each table, and is whole or fails.

## Fix
Such a table is listed by its name, if the team has a right to its folder. `DROP SCHEMA` still fails on it.
