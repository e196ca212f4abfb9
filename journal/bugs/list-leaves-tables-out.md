# SHOW TABLES left out tables whose names no statement can use

- **Harm:** a false statement
- **Found by:** an independent tester (a model), of the part "specs"
- **Test:** `CreationsTest.aListHasTablesWhoseNamesOnlyOtherEnginesAllow`

## How it showed
Another engine's `old rates` was not listed.

## Cause
Every listed name went through the lookup, which refuses such names, so they were filtered out first.

## Fix
`SHOW TABLES` lists them by their folders. `SHOW TABLE EXTENDED` and `CASCADE` still pass over them.

## Not chosen
Failing the list: one such table would stop dbt in its schema.
