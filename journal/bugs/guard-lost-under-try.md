# An `if` did not guard a subquery's column within `try_add`

- **Harm:** unjust failure
- **Found by:** an independent tester (a model), of the connectors
- **Test:** `SparkChangesTest` with `spark/rules.txt`

## How it showed
`if(s = 'x', 0, try_add(n, 1))` failed on the cast that made `n`. Spark answers.

## Cause
A column under a try was left in its subquery, lest the try hide its failure.

## Fix
It is computed just outside the try, and so within the `if`.
