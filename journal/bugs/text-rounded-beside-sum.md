# A column of text is rounded beside a number of 38 digits

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), reading the binder and the kernels
- **Test:** `ExpectedRowsTest.aColumnOfTextKeepsItsFractionBesideASum`
- **Open**

## How it showed

A sum of 45 equalled a column's text `45.4`, as it does in DuckDB. Literals and parameters keep their fraction.

## Cause

`Comparisons.forText` reads the text with as many more places as the number's type can spare, and 38 digits spare none.

## Fix

None was built. More places would make long keys of `DECIMAL(38, 0)` overflow. A check of the text would stop the comparison from being a small join's key,
and would change how such joins are guarded.
