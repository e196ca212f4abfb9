# An operator's UPDATE of a team's table outlived the team's grant to read

- **Harm:** security
- **Found by:** an independent tester (a model), testing the operator's tools
- **Test:** `test_guards.py`, `test_an_operators_change_of_a_named_table_ends_with_the_teams_grant_to_read`

## How it showed

It succeeded after `team revoke --read`.

## Cause

The tables to judge again were picked by name, and a plan has the rows that it changes under a name of their own.

## Fix

They are also picked by URL.
