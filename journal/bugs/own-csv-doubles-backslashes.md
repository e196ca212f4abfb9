# Daybreak's own CSV read back with doubled backslashes

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), checking the manual of 0.4.0
- **Test:** `FileMeaningsTest.twoBackslashesThatMayStandForOneNeedTheEscape`, `oneFilesEscapeIsNotForcedOnAFileThatHasNone`

## How it showed

`INSERT OVERWRITE DIRECTORY` writes a backslash within quotes as two, as Spark does. It read back as one only if another value had a quote.

## Cause

The escape was inferred only where a file could not be read without it.

## Fix

Such a value has the same bytes under both readings. It is refused until `escape` is declared, in Spark's dialect or in a file that is named as Spark's are, unless the sample shows which
is meant. A renamed file in DuckDB's dialect reads as DuckDB reads it. Files that show different escapes are refused.
