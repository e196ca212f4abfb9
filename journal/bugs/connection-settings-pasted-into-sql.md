# A connection's settings were pasted into SQL

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), testing the clients
- **Test:** `test_gateway.py`, `test_a_connections_settings_are_values`

## How it showed

`eu--07` became `eu`, two apostrophes swallowed the time zone between them, and a glob could not connect. `RESET` turned PyHive's `SHOW TABLES` round, and `SET daybreak.team` did nothing.

## Cause

The gateway wrote a `SET` for each, and kept its own among the user's.

## Fix

A request carries settings as values. `RESET` keeps those that begin with `daybreak.`, and a change of team is refused.

The first fix left `${day}` in another setting's value unfilled, which an independent tester (a model) found before any release.
