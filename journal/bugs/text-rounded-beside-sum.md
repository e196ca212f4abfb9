# A column of text is rounded beside a number of 38 digits

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), reading the binder and the kernels
- **Test:** `ExpectedRowsTest.aColumnOfTextKeepsItsFractionBesideASum`, and `expected/values.txt`

## How it showed

A sum of 45 equalled a column's text `45.4`, as it does in DuckDB. Literals and parameters keep their fraction.

## Cause

`Comparisons.forText` reads the text with as many more places as the number's type can spare, and 38 digits spare none.

## Fix

Where the type has fewer than 18 places, the cast of an equality has a flag (`Exprs.castUnrounded`). Its kernel gives 10^38 units for text
that it would round. That is not null and equals no value of the type, so `=`, `<>`, `IN`, `NOT IN` and joins are right, and no row is refused.
It is still one cast, so keys and guards are as they were. Two such texts would equal each other, which can happen only in `text IN (number, text)`.
That pair is compared rounded and also as `DOUBLE`, so it can still tie if it differs only in its fraction and after 15 digits.

Not built: more places would make long keys of `DECIMAL(38, 0)` overflow. A `CASE` that fails on such text would refuse rows whose answer is plain,
and would change how joins are guarded. DuckDB, with explicit casts, agreed on 96 joins, subqueries and filters on a pool of three workers.
