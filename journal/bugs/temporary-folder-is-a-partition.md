# Hive's `_tmp.day=1` was read as a partition

- **Harm:** wrong answer
- **Found by:** a tester (a model), from public reports
- **Test:** `UnseenSignsTest.aStrayFileIsNoRow`

## How it showed

A day's rows counted twice.

## Cause

A folder whose name starts with an underscore is not hidden if it has an equals sign, so that `_day=1` can be read.

## Fix

Such a column is refused, until it is declared, if some files lack it or its name has a dot. Skipping the folder could drop real rows in silence.
