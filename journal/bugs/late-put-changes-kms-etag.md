# A late second PUT changed a data file's ETag under KMS, and failed a reader

- **Harm:** never ends
- **Found by:** an independent tester (a model), connectors
- **Test:** `LateCopyTest.whereACopyWouldGetAnotherEtagNoneCanReplaceTheFile`

## How it showed

A slow PUT was sent again and the job succeeded. The first copy then landed, and a job that had pinned the table failed
as `INPUT_CHANGED`.

## Cause

Data files were written with no condition, on the belief that the same bytes give the same ETag.

## Fix

`RewriteGuard` writes them only if absent. On MinIO that locks the key while a sender is frozen: with one request
stopped after its headers, a job of one row took 34.5 s, against 6.3 s before (one run each, on a loaded machine). So
the condition is left out for ten minutes once a bucket has answered with the content's MD5.
