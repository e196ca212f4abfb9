# An output below the name of an object was hidden from listings

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of the fixes to stores and tables
- **Test:** `OutputsTest.anOutputIsNeverHiddenBelowAnObject`

## How it showed

With an object `report`, a job wrote `report/day2.csv`. MinIO lists nothing below an object, so readers of the folder missed its rows.

## Cause

An output's place was checked below its key, and never above.

## Fix

It is refused, at submission and before it is published. An empty object with something listed below it is a marker. It costs a HEAD for each folder of the key, both times.
