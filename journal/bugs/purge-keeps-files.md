# PURGE kept the files of a REST catalog's table

- **Harm:** security
- **Found by:** the manual's own caveat, reproduced by an independent tester (a model)
- **Test:** `CatalogFaultsTest`, `onlyPurgeAsksTheCatalogToDeleteFiles`

## How it showed

`DROP TABLE … PURGE` succeeded, and the rows that were to be erased stayed in the store.

## Cause

The word was parsed and ignored.

## Fix

The drop passes it on as `purgeRequested`. Its transit records that, so any leader finishes it alike.

## What else was considered

Deleting the files ourselves needs the table's last metadata after the drop, which a leader that dies in between would lose.
