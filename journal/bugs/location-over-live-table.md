# LOCATION was accepted over another table

- **Harm:** false statement
- **Found by:** an independent tester (a model), testing the guards between teams
- **Test:** `test_guards.py`, `test_a_location_is_free_only_once_its_table_is_dropped`

## How it showed

Two tables of a REST catalog came to share a folder, which the manual rules out.

## Cause

A catalog leaves a dropped table's files, so any table's files were tolerated.

## Fix

If the folder has metadata that no noted drop accounts for, the catalog is searched for a table that lies there. That costs one call for each of its tables.

## What else was considered

Refusing all such folders would fail every script that drops a table with another engine and creates it again.
