# A job's output table took times in UTC, and not in the session's zone

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of the clients
- **Test:** `OutputZonesTest`

## How it showed

Under `SET TIME ZONE 'America/Los_Angeles'`, a job whose output was a table stored `DATE '2026-07-01'` in a `TIMESTAMP` column as 17:00 of the day before. `INSERT` was right. 0.4.0 has it too.

## Cause

The planner casts a query's columns to the table's types, and knows no session.

## Fix

`OutputZones` first makes the casts that need a zone, in the job's dialect, within nested values too.
