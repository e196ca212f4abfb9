# A quoted name with a dot dropped a field of a struct

- **Harm:** lost data
- **Found by:** an independent tester (a model), of tables
- **Test:** `AcceptedClausesTest.aQuotedNameWithADotIsOneName`

## How it showed
``DROP COLUMN IF EXISTS `address.zip` `` dropped the field `zip` of `address`.

## Cause
The path was joined with dots for Iceberg's index of names.

## Fix
The field that is found counts only if each part of the path names it or one of its parents.
