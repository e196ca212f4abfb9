# A failed rename out of a transit moved its table

- **Harm:** a false statement
- **Found by:** an independent tester (a model), of the part "operator"
- **Test:** `StoredCatalogTest.aRenameInTransitIsFinished`

## How it showed
0.4.0 had left a table in the transit of a cancelled rename. Renaming it from there to either of its names failed as `TABLE_NOT_FOUND`, and gave it the new one.

## Cause
The look at the wanted name finishes any rename from or to that, and so took the statement's source away.

## Fix
Such a statement is refused before that look, with the name under which the table can be changed.
The first try passed its test and not the reproducer: a pool also looks at a script's names as it is submitted. `Foresight` now leaves that one out.
