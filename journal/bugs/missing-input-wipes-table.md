# A missing input was read as a table of no rows

- **Harm:** lost data
- **Found by:** an independent tester (a model), checking the manual of 0.4.0
- **Test:** `MissingInputTest`

## How it showed

With declared columns, a late or misspelt feed was empty. A `MERGE` or an overwrite from it succeeded, and emptied its target.

## Cause

Declaring columns also meant that the table may be empty, and many refusals advise declaring them for other reasons.

## Fix

A path or glob with nothing at it fails, unless the table has the option `may_be_empty`. Refusing every table without data was
considered, but an empty file, a lone `_SUCCESS` and an empty local folder were put there by someone, and still read as empty.
