# `"mode": 3` and `"overwrite": 2` replaced a table's rows

- **Harm:** lost data
- **Found by:** an independent tester (a model), commits
- **Test:** `JsonTest.aChoiceIsNeverGuessedFromAnotherType`

## How it showed

The API took a number, or a number in quotes, for the mode at that position, and any number but 0 for `true`.

## Cause

Jackson's coercions were on, as they are by default.

## Fix

They are off for every enum and boolean that the API, a night's file or `pool.json` reads. I first refused `"true"` in quotes too. That has
one meaning only, and `--option header=true` is read that way, so it stays.
