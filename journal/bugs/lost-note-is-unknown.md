# A lost reply to a schema's note left its change in doubt

- **Harm:** an unjust failure
- **Found by:** an independent tester (a model), of the part "promise-check"
- **Test:** `CatalogTraitsTest.aLostReplyToItsNoteLeavesAChangeOfASchemaInNoDoubt`

## How it showed
`ALTER SCHEMA` ended as `OUTCOME_UNKNOWN`, though the change was never sent.

## Cause
The next try found the note, and could not know that nothing had followed it.

## Fix
The note has a value for each try. The try that finds its own goes on.
