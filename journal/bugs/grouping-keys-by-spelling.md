# Under grouping sets, a subtotal lost its label, or another value was taken for a key

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of Spark's dialect in 0.4.0
- **Test:** `SparkChangesTest`, with `spark/rules.txt`

## How it showed

`substr` was not the key `substring`. But `d + 1 MONTH + 1 DAY` was taken for `d + 1 DAY + 1 MONTH`, and a lambda's parameter for a column.

## Cause

`Shapes` compared spellings, let every sum commute, and did not know parameters.

## Fix

A key is also found by its bound value. Sums of intervals keep their order, and a parameter goes by its place.

A tester (a model) then showed that `if` was taken for a `CASE`, which binds alike. Of 64 pairs of spellings that were put to Spark, six bind alike here and
are two keys there. `Shapes` lists them, so another such pair may exist.
