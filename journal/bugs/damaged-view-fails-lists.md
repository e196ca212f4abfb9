# A damaged view or function failed the lists of its schema

- **Harm:** an unjust failure
- **Found by:** an independent tester (a model)
- **Test:** `CatalogNamesTest.aDamagedViewOrFunctionFailsNoList`

## How it showed
In a warehouse, `SHOW TABLES` failed as `BAD_DATA` beside one damaged `view.json`.

## Cause
Only [a damaged table](interrupted-drop-blocks-schema.md) was listed without being read.

## Fix
Views and functions are treated alike. A dropped one leaves its file, so if that is damaged, its name is listed again until the file is deleted.
