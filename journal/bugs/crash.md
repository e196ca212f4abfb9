# A column of Parquet dates and CSV numbers broke every query of its table

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `MisreadTextTest.aColumnWhoseTypesDisagreeHindersOnlyItsOwnQueries`

## How it showed

Every query failed with a `NoSuchElementException`, even of other columns.

## Cause

An unusable column is listed as VARCHAR, so `TextValues.doubt` looked for the value that had made text of its numbers. There was none.

## Fix

Values that are not text carry no doubt.
