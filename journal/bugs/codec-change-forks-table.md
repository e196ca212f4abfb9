# A change of the metadata's codec forked a table

- **Harm:** lost data
- **Found by:** an independent tester (a model), of the part "deletions"
- **Test:** `TableSafetyTest.aChangeOfTheCodecRacesForTheSameKey`

## How it showed
An `ALTER` that set gzip and an `INSERT` both committed version 3, and the table was then refused.

## Cause
The file's ending came from the new version, so the rivals' conditions were on different keys.

## Fix
The ending follows from the version that is built on.
