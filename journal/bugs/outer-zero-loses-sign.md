# An outer -0.0 is 0.0 within a correlated subquery

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the fixes to files
- **Test:** `FileMeaningsTest.aZeroKeepsItsSignInACorrelatedSubquery`

## How it showed

`SELECT (SELECT string(t.x)) FROM t` gave `0.0` for `-0.0`.

## Cause

`Domain` runs the subquery once for each distinct outer value, and the two zeros were one.

## Fix

`OuterValues` groups such a column by its bytes, and decodes it where the subquery reads it. So does the search for a list that is unnested.
A column that is only compared stays as it was, since no sign shows there. The others cost an encoding for each outer row.
