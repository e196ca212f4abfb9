# The rename of a view with a long history fails, but acts

- **Harm:** a false statement
- **Found by:** an independent tester (a model), of the part "names"
- **Test:** `CatalogKnownIssuesTest`, expected to fail as `long-history-rename-fails`

## How it showed
If a REST catalog's view keeps a history of over 100 replacements by Daybreak, `ALTER VIEW RENAME` can fail as `TABLE_NOT_FOUND` though it has renamed the view.

## Cause
By reading: `RestNames.Entry.of` puts the jobs of old versions before the receipts, and so pushes out the newest. Their order proves commits, so putting them last needs care.

## Fix
Open. None has been tried.
