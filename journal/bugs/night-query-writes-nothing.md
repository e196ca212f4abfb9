# A night took a query for a script, and wrote nothing

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), testing the clients
- **Test:** `ScriptTextsTest`

## How it showed

A query after a temporary view in DuckDB's dialect succeeded with no output, and the next job read the night before's file.

## Cause

Any text that could not be given an output was a script.

## Fix

The parsed statements decide: one query, with any others that only change the session, is never a script. If it cannot have an output, the pool refuses it and says why.
