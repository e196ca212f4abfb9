# In a REST catalog, an `ALTER SCHEMA` that had been answered could end as `OUTCOME_UNKNOWN`, or act again

- **Harm:** a job fails for no fault of its own, or a schema's property goes back to a racing statement's value
- **Found by:** reading, after two such endings in seed 8134 of the check of scripts. Their record is gone, and the seed did not show them again
- **Test:** `LateSchemaRequestsTest.anAnsweredChangeSucceedsThoughItsSchemaIsThenDropped`, `anAnsweredChangeIsNotSentAgainOverARivals`

## How it showed

The catalog answers the request, and another statement drops the schema before the next look. No reply was lost, yet the first ends in doubt.
If the other instead sets the same property, and with it the receipts, the first is sent a second time.

## Cause

A change was done only once a look showed its receipt. That suits conditional writes. A change of a namespace's properties has no condition, so a rival can erase its receipt.

## Fix

The answer settles it. A request that got none is still `overtaken-schema-change-is-unknown`.
