# A new worker deleted strangers' files that were named like its own

- **Harm:** lost data
- **Found by:** an independent reader (a model), of every success and deletion
- **Test:** `RecoveryTest.aFolderThatNoWorkerHasUsedKeepsFilesThatAreNamedLikeAWorkers`

## How it showed

By reading, and then in the test: a worker that was started in someone's folder deleted `runs/1.run` and `spill/spill-notes`.

## Cause

It knew its files by name alone.

## Fix

In a folder with no `worker.lock`, such a file stops the start, unless it is empty, holds runs, or lies in a private folder such as a worker makes.
A file of such a name that is put into a folder which a worker has used is still deleted.
