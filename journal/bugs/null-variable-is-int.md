# A variable of no type became an `INT` on a pool

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of the connectors
- **Test:** `AcceptedClausesTest.aVariableOfNoTypeHasNoneOnceItIsLogged`

## How it showed
After `DECLARE v = NULL` and any job, `coalesce(v, '007')` was 7.

## Cause
The keyword `NULL` is known by its identity, which the log does not keep. Comparisons with Spark run in one process, and so missed it.

## Fix
The variable holds a null of no type. As in Spark, no other value can then be assigned to it.
