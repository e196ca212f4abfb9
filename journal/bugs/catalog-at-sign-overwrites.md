# lake.hubs@test overwrote lake.hubs

- **Harm:** lost data
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `CatalogCommitTest.nothingButItsOwnFolderMayFollowATablesName`

## How it showed

An output or a night's job with an `@` in its name replaced another table.

## Cause

Users' text was parsed as the logged form, `NAME@FOLDER`.

## Fix

An output may have no `@`. An input may have only the folder where the table lies. The first try refused that too, and
broke programs that read a job's `output` as its status gives it. A night also refuses a job's name with a dot, which
chose another namespace.
