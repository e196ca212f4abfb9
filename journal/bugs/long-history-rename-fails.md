# The rename of a view with a long history failed, but acted

- **Harm:** a false statement
- **Found by:** an independent tester (a model), of the part "names"
- **Test:** `CatalogNamesTest.aViewWithALongHistoryIsRenamed`

## How it showed
If a REST catalog's view kept a history of over 100 replacements by Daybreak, `ALTER VIEW RENAME` could fail as `TABLE_NOT_FOUND` though it had renamed the view.

## Cause
[A version's job counts as a receipt](replaced-view-loses-history.md), since a rival may have overwritten that. Receipts that had merely grown old came back too, as the newest, and pushed the real ones out.

## Fix
Whoever writes a view's receipts also writes the highest version that it saw, as `daybreak.seen-version`. Only a later version's receipt can have been overwritten.

Putting the versions' jobs last was not chosen. A full list would then never take an overwritten one back, and it would be lost once its version had left the history.
