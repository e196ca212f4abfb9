# lake.hubs@test overwrote lake.hubs

- **Harm:** lost data
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `CatalogCommitTest.oneNameMeansOneTable`

## How it showed

An output or a night's job with an `@` in its name replaced another table.

## Cause

Users' text was parsed as the logged form, `NAME@FOLDER`.

## Fix

`IcebergUrl.catalogName` refuses `@`, and only `loggedName` takes it. A night also refuses a job's name with a dot,
which chose another namespace.
