# ALTER VIEW wrote its definition again

- **Harm:** lost data
- **Found by:** an independent tester (a model), of the manual, and one of the specifications
- **Test:** `ViewMeaningsTest`

## How it showed
Setting a property erased the view's history, its other dialects and its default catalog, and undid a replacement that came meanwhile.

## Cause
It was logged as a replacement by the text that it had seen.

## Fix
It logs its edits, and applies them to the view as it is then.
For replacements, see `replaced-view-loses-history.md`.
