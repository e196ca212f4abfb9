# Reading and writing lake.Totals meant two tables

- **Harm:** lost data
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `CatalogCommitTest.oneNameMeansOneTable`

## How it showed

A job read `lake.totals` and created `lake.Totals`.

## Cause

Only inputs were tried again in lower case.

## Fix

`Catalog.find` resolves both, and the spelling that it found is logged. A waiting job fails if the lower-case table has
appeared by the time that it is planned.
