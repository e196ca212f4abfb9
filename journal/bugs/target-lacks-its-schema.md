# A changed table's column could not have its schema

- **Harm:** unjust failure
- **Found by:** an independent tester (a model), of tables
- **Test:** `AcceptedClausesTest.aTargetsColumnMayHaveItsSchema`

## How it showed
`UPDATE t … WHERE ops.t.id = 1` was refused after `USE ops`.

## Cause
The columns were qualified by the name as it was written.

## Fix
They have the full name, whose ends also match.
