# A job with an output skipped a variable's check, and a view kept a variable's old value

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of Spark's dialect in 0.4.0
- **Test:** `SparkScriptsTest`, the last lines of `spark/scripts.txt`

## How it showed

`SET VAR n = (SELECT if(…, raise_error(…), …))` never failed if the query did not use `n`. A view of `session.day` ignored a later `SET VAR`, where
the manual says that the change is refused.

## Cause

Such a job writes each variable out at its uses. And only the first part of a name was noted as used.

## Fix

If any definition has a check, all variables are computed in a branch of a union that gives no row. Qualified names are noted. `CACHE TABLE … AS`
still only names its query, so an `assert_true` in it is refused.
A variable that nothing reads is computed too, since a tester (a model) showed that `1 / count(*)` can be a check.
