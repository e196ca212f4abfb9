# A script's own write hides another job's `ALTER` from `compare`

- **Harm:** misleads
- **Found by:** an independent tester (a model), of the fixes of restores
- **Test:** none yet

## How it showed

A script read, wrote and altered a table, and another job swapped two of its columns in between. `compare` called the input unchanged.

## Cause

`ScriptComparisons` stops once the script's write is the latest, before it asks whether the table was altered.

## Fix

**Open.** None has been tried.
