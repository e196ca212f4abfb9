# A worker without the shared mount wrote a table's files to its own disk, and the commit succeeded

- **Harm:** lost data
- **Found by:** an independent tester (a model), record and operator
- **Test:** `DataFolderTest`, `MissingDataFileTest`, `UnseenFileTest`, `LocalOutputFaultsTest.aWorkerWithoutTheOutputsFolderDoesNotCallTheUploadGone`

## How it showed

The table could no longer be read. The same worker failed scans of unchanged files as `INPUT_CHANGED`.

## Cause

A write made any missing folder, and the leader looked for the first file only. One worker's word on a missing input was final.

## Fix

The leader makes the job's folder, and a worker that does not see it writes nothing. Each try at a commit lists that folder, and needs every file at its size. A missing local input is tried on the other workers, as a denied one is, and is `INPUT_CHANGED` only if none finds it. The end of the message marks that case, so that the codes stay as they are. A job whose output's whole folder is deleted now takes a minute to make it again.
