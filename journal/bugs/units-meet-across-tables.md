# Two tables' durations were compared as bare counts

- **Harm:** wrong answer
- **Found by:** a review (by a model) of the manual's caveats
- **Test:** `DeclaredUnitsTest.twoUnitsNeverMeet`

## How it showed

Two hours in seconds were less than one hour in nanoseconds.

## Cause

Units were compared only among one column's files.

## Fix

`MixedUnits` follows each unit through the query, and refuses it where two meet.
