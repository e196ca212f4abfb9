# A job from 0.1.0 failed on a `\N` that it used to take for text

- **Harm:** misleads
- **Found by:** an independent tester (a model), operator
- **Test:** `FirstVersionTest.aDumpedNullIsTextAsItWasThen`, `UpgradeTest.onlyAQueryOfTheFirstVersionHasItsTablesMarked`

## How it showed
A job on a CSV column of numbers and `\N` failed as `BAD_DATA` after the upgrade.

## Cause
Its query says `VARCHAR`, and later scans refuse a `\N` in text that planning had not seen.

## Fix
Scans of a table that has the mark of `upgrade-fails-nanoseconds` take it for text.
