# In a catalog with no rename, creations and drops never ended

- **Harm:** never ends
- **Found by:** an independent tester (a model), of the part "operator", on SeaweedFS 4.18
- **Test:** `CatalogTraitsTest.aCatalogWithNoRenameRefusesCreationsAndDrops`

## How it showed
`CREATE TABLE` and `DROP TABLE` tried again for good, and a cancellation gave `OUTCOME_UNKNOWN`.

## Cause
A 404 that names no table was taken for a gateway's, and so for no reply.

## Fix
To a rename, a 404 in the catalog's own form is a refusal. As after any, a look then shows that nothing moved. A script now also sweeps after a refusal, which drops the unpublished table.
A plain creation there was not built: `creating-in-a-catalog.md` shows that it can act twice.
