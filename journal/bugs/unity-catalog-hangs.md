# On Unity Catalog, `CREATE TABLE` and `SHOW TABLES` never ended

- **Harm:** a hang
- **Found by:** a run against Unity Catalog 0.8.0
- **Test:** `CatalogRepliesTest.onlyWhatACatalogAdvertisesIsAskedForWithItsHeaders`

## Cause

Unity advertises loading a view, and not listing them. Daybreak inferred the second from the first, and took the bare 404 for a gateway's fault, which it tries again for ever.

## Fix

`Endpoints` checks every request against the catalog's list, and refuses any other at once. On a real Unity Catalog 0.8.0, with local storage and no authorization, 46 statements then each ended within 7 s, and at 09bb7faa another 27 within 3 s.
Views and functions were refused. So were `DROP TABLE` and `RENAME`, since Unity renames only within a namespace. A plain drop was not put in their place: one that came late would take a newer table.
