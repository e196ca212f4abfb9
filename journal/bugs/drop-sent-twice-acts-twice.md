# A drop or an alter that was sent twice acted on a newer table

- **Harm:** lost data
- **Found by:** an independent tester (a model), of the part "promise-check"
- **Test:** `TableSafetyTest.aDropThatIsSentTwiceSparesTheNextTable`, `CatalogEvidenceTest.aReplacementThatIsSentTwiceSparesTheNextTable`, `FolderRacesTest.andSoDoesAnAlter`

## How it showed
A gateway sent a tombstone twice and passed on the second reply. The statement was bound again, and dropped the table that had been made since.

## Cause
A refusal was taken to show that the request had no effect.

## Fix
The drop's mark decides. A change of a definition whose table has left its name asks the drop's note, or the table under its new name.
