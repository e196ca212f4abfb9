# A failed job's sweep deleted files that an older snapshot had

- **Harm:** lost data
- **Found by:** an independent tester (a model), of the fixes to stores and tables
- **Test:** `IcebergFolderTest.aSweepKeepsFilesThatOnlyAnOlderSnapshotHas`

## How it showed

By reading, and then in the test: a job had committed before the pool was restored, its snapshot had expired, and only an older snapshot had its files.

## Cause

The sweep looked at the current snapshot alone. It also deleted if manifests were unreadable and the job had none left.

## Fix

It also reads each snapshot whose parent or source has expired, and keeps the files if one cannot be read. A commit looks for its own files in the same way. That costs the manifests of those snapshots.
