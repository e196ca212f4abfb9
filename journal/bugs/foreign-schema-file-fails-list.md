# One team's file failed SHOW SCHEMAS for all

- **Harm:** unjust failure
- **Found by:** an independent tester (a model), testing the guards between teams
- **Test:** `test_gateway.py`, `test_another_tools_file_in_one_schema_fails_no_list_of_schemas`

## How it showed

Another tool's `_schema.json` was reported as damaged to every team.

## Cause

The list reads each such file, to leave out dropped schemas.

## Fix

A schema whose file is damaged is listed.
