# A refusal to tidy kept statements from ending

- **Harm:** a hang
- **Found by:** independent testers (models), of the parts "specs" and "journal"
- **Test:** `CatalogTraitsTest.aTransitThatCannotBeDroppedHoldsUpNothingAndGivesBackWhatComesLate`, `CatalogTraitsTest.theLoserOfACreationEndsThoughItMayDropNothing`

## How it showed
Where dropped tables stay restorable, `DROP TABLE` never ended. Without the right to drop namespaces a rename worked and failed. The loser of a race to create a table hung if it could not drop its own.

## Cause
Each outcome waited for a delete that only tidied.

## Fix
A withdrawn table may stay. An empty transit that the catalog will not drop is marked as spent. It is then no fence: a late request can move a table into it, and the next lookup of that name puts it back.
That goes by the way back, which undoes a receipt. A direct move would have let a racing rename report a success with its table under the old name.
