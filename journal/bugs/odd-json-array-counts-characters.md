# One irregular place made a whole JSON column text

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), testing answers from files in 0.4.0
- **Test:** `FileMeaningsTest.nestedJsonIsReadAsDuckDbReadsIt`, `aListAfterASampleOfNullsIsNotCountedAsText`

## How it showed

With `"extras": {}` in each item, `len(items)` counted characters.

## Cause

`JsonShape` gave up on the column at its first irregular place.

## Fix

Only that place is JSON text. The author found the same count in a column whose sample had only nulls: a later array now fails a query that would tell it from text.
