# `DROP SCHEMA` made a racing creation end as `OUTCOME_UNKNOWN`

- **Harm:** an unjust failure
- **Found by:** the check of scripts, seed 91733
- **Test:** `CatalogRacesTest.aCreationWhoseSchemaIsDroppedJustBeforeItsRenameIsInNoDoubt`, `aSchemasDropWaitsForNoRequestThatOnlyTidied`

## How it showed
In a REST catalog, a `CREATE TABLE` said that it might have made its table, which nobody had seen. It needs no fault.

## Cause
A schema's drop first dropped every unpublished table in it. That broke [the rule](../creating-in-a-catalog.md) that a noted table goes only once its withdrawal is recorded, so its creator took it for published and dropped.

## Fix
The drop withdraws each one, records that in its folder, and only then drops it. The creator tries again, and fails plainly if the schema has gone. If the dropping team may not write that folder, the creator is still left in doubt.

Those steps now come before the drop's own request is noted. A lost reply to one of them used to start [the wait of 15 minutes](lost-schema-request-is-unknown.md).
It costs a rename, a few looks and a small file for each unpublished table.
