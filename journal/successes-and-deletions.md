# Every success, deletion and cache key

An independent reader (a model), who wrote none of the code, searched the product's modules and the Python client at 2ddce6f2 for calls that
delete, move, put or abort, and for caches, and followed every path to a success. Each was checked against five rules:

1. Success needs evidence.
2. Deletion needs proof.
3. Whatever is cached or logged is named by all that made it.
4. A repeated request acts once.
5. One name means one thing.

Three findings were reproduced on real processes, and are mended. **Everything else was only read**, so "yes" means that the reader saw no way
round it. The search was by text, and could miss a cache that is a plain map. Not read: the scheduler's choice of runs to evict, the worker's
fetched blocks, the planner's memos, `PathGuard`, and what Ratis and Iceberg's library delete by themselves.

The tables are the reader's, corrected for the mending of the reader's own findings. "Known" marks what a tester of the stores had already found at
that commit. The files in `bugs/` and the README's known issues say what became of those.

## Findings that were only read

| | Where | Rule | Steps that would show it |
|---|---|---|---|
| A | `Publishing.judge`, with no doubt; `TableCommit`, with no table | 4 | Back up while a job is unfinished. It succeeds, and someone takes its object away, or drops the table that it created. Restore: the name is free, so it publishes again. Nothing tells that from a first try |
| B | `NightRun.submit`; `submit` without `--key` | 1, 4 | Withhold a submission's replies for 60 s. The night's report has the job as `failed`, with no id, though it runs. The reason says that it may have taken effect, but the random key is never shown, so no second try can be safe |
| C | `Publishing.inquire`, `TableCommit.attempt`, on a local path | 1 | Make the sync of the folder fail after the rename. The call is doubtful, the next look sees the file, and the job succeeds without another sync. A power cut can then take the output away |
| D | `TableSweep.tidy`, for a catalog's table of format 1 | 2 | Hold back a commit, let the second try succeed and be swept, roll the table back, and let the first through. Its requirements hold again, and its manifests are gone |
| E | `Submitter.fingerprint` | 3 | It leaves out `overwrite` and `after`. Send a key again with `--overwrite` added, or after another job: the answer is the first job, with no refusal. That agrees with `api.md` |
| F | `FileStore.recover` | 2 | It knows its own files by name alone. Start a worker in a folder that has someone's `spill/spill-notes` or `runs/1.run` |

B ([the key](bugs/lost-submission-hides-key.md)), C ([for a plain output](bugs/unsynced-output-succeeds.md)) and F ([a first start](bugs/worker-deletes-strangers-runs.md)) are mended.
A stays for an object that has been removed: the restored log and the store are then as they are before a first try, and the manual says so.
E stays: the same SQL, tables and output under one key are one job, as documented, and another fingerprint would refuse retries across an upgrade.

## Where success is reported
| Class and method | What it rests on | Holds? |
|---|---|---|
| `JobRun.take`, `endStands` | Only a `Published` result; clients hear once the end is witnessed | Yes |
| `Publishing.publish` | A completion that returned, of a witnessed upload, on its condition | Yes |
| `Publishing.inquire`, `trace` | The job's id on the object, or on a kept version | Yes; but C |
| `Publishing.judge`, `abort` ("not published") | No call in doubt, or the upload still open | **Not after a restore: A** |
| `S3Store.completeUpload`, `put`, `claim`, `uploadPart`, `create` | An ETag or an upload's id in the reply. The SDK repeats nothing, and a busy reply leaves doubt | Yes; known: a gateway's 200 with an ETag |
| `S3Store.head`, `get`, `page`, `hasParts`, `listUploads`; `RangeRead.receive` | The store's own code for absence; `IsTruncated`; the whole length; the range and ETag | Yes |
| `S3Store.delete`, `abortUpload` | A 204, the store's request id, or its own "no such" | Yes |
| `LocalStore.put`; `LocalUpload.complete`; `LocalCompletion.outcomeIn` | Sync, rename or link, sync; a note without its file; the receipt | Yes |
| `StoreTrial.runRounds` | Three conditional writes that were refused | Yes |
| `TableCommit.attempt`; `TableFolder.commit` | The job's snapshot in the current version, seen by a later look | Yes; but C |
| `TableCommit.hasCommittedUnseen` | Its manifest, a live file, or a renamed table; "never" needs a whole history in doubt, which a job older than its generation has | [Mended](bugs/restored-job-sweeps-renamed-table.md); but A |
| `TableCommit.publish` (`Rejected`); `CatalogEntry.hasRenamed` | No try in doubt; every readable table | Known: a user's error after a 409; two failed loads |
| `CatalogEntry.commit`; `CatalogClient.get`; `CatalogHttp` | A 200 that has the new snapshot; a typed 404; one send, and a redirect keeps its method | Yes |
| `DataFolder.keep`; `TableCommit.requireFiles`; `OutputParts.upload` | Equal bytes or a put; each file's size; the part's ETag and all its rows | [Mended](bugs/refused-look-overwrites-data-file.md) |
| `Summaries.answered` (a stage is complete) | An exact cover of its splits | Yes |
| `Listing.of` (these are all the files, or there are none) | A whole listing; something beside a missing folder | Known: a filled mount point, a folder below an object, an empty folder taken for a glob |
| `Outputs.requireRoomFor`; `Targets.look`; `Catalog.locate` (the name is free) | Nothing below the key; no other files, and no other spelling | Known: an object above the key |
| `Submitter.submit`; `JobLog.repeatOf` | A witnessed record; team, key and fingerprint | Yes; but E |
| `Request.change` (grants, tokens, limits, weights, tables, drains) | A witnessed change, with a receipt for its copies | Yes |
| `JobRoutes.cancel`, `read`, `list` by key | A witnessed end; a barrier before "there is none" | Yes |
| `WitnessSession.testify`; `Witness.append` | A conditional claim, and a listing if its number could have been pruned | Yes |
| `Reference.publish`; `LocalCommit.publish` | A completion; `Committed` | Yes. A lost reply to the first is reported as a plain failure |
| `LeaderConnection.answerIn` | A 200 of the API's shape | Yes |
| `LeaderConnection.send` (a refusal) | A status and a code of the API's | [Mended](bugs/gateway-json-is-refusal.md) |
| `submit`, `wait`, `cancel`, `token`, `team`, `credentials` | The leader's answer | Yes; but B |
| `NightCommand.call` | Every job succeeded | Yes; but B |
| `DrainCommand.awaitDrained`; `LocalCluster.down` | Drained, or stopped after a drain; no process left | Yes |
| `LocalCluster.up`; `Readiness.await` | Each new node listens and has joined | Yes. A restart exits with 0, and a note, if one is late |
| Python: `Client.submit`, `wait`; `Job.check` | A body that is a job; its state | Yes |
| Python: `_exchange`, `send`, `find` | A status and a code of the API's; a list, for a key that is not empty | [Mended](bugs/gateway-json-is-refusal.md) |
| Airflow: `execute`, `execute_complete`, `_start`; `Tries` | The job's own state; a key from run, start, task and clear | Yes |

## Where something is deleted, overwritten or aborted
| Class and method | What it rests on | Holds? |
|---|---|---|
| `TableSweep.discard` (from `TablePublishing.clean`, `LocalCommit`) | A witnessed end that is not unknown; the job's own folder and prefix; no table that may have its files, under any name | [Mended](bugs/restored-job-sweeps-renamed-table.md); known: tags and older snapshots |
| `TableSweep.tidy` | The job's prefix, and no snapshot of the job names it | Yes; but D |
| `TableSweep.dropTemporaryNames` | In the job's own folder, and no data file | Yes |
| `RewriteGuard.put` | A condition, or else a look that found nothing | [Mended](bugs/refused-look-overwrites-data-file.md) |
| `StoreIo.newOutputFile`, `deleteFile` | A name that has the job's id, below the table | Yes |
| `TableFolder.put`, `announce` | A free name, or `If-Match` on a stray | Yes |
| `TableFolder.settled` (Hadoop's rivals) | A temporary version that would take our number | The exception to rule 2 |
| `VersionHint.raiseTo`, and the hint's checksum | `If-Match`, and only upwards | Known: a late hint on a table made anew |
| `S3Store.completeUpload`; `LocalFiles.replace`, `publish`; `LocalCompletion.name` | The ETag pinned at submission, or a free name | Yes |
| `Publishing.abort` | The job's logged upload, seen to be open; a second look after | Yes |
| `BlockingCalls.clean` (logged uploads, the receipt) | A witnessed end | Yes |
| `BlockingCalls.clean` (strays) | Any upload to the key that has no parts | No proof that it is ours; `promises.md` says so, and no data is lost |
| `BlockingCalls.open`; `UnloggedUploads.giveUp`; `ObjectStore.claim`; `Reference.publish` | An id that this call opened, and that no log was offered. A table's is left alone | Yes |
| `LocalUpload.abort`, `end`, `writePart`; `LocalCompletion.clear`, `withdraw`; `LocalStore.put` | The upload's own folder, held, with no link followed; a random name | Yes |
| `StoreTrial.faultsAt` | A key of this process's own | Yes |
| `BlockingCalls.discardPlans`, `keepInStore` (and `Submitter.attempt`) | An ended or refused job's id; content named by its digest | Yes |
| `StrayPlans.discardThoseNotIn` | Listed before the first testimony, a job's id, and not in the log | Yes |
| `Witness.prune`, `forget`, `base`, `write`, `join` | The pool's own state; before a checkpoint; the same bytes from any writer | Yes |
| `RaftDisk.prepareFor`; `Joining.requireNoLoss` | An earlier generation of this pool, and the witness is not behind it | Yes |
| `RaftDisk.write`, `requireWritable`, `awaitWrite`; `LogMachine.write`; `WarmUp.run` | The node's own files; a snapshot is durable before the log is purged | Yes |
| `History.due`; `JobLog.mayRemove`; `Receipts.put` | Swept, awaited by none, and past the stated limits | Yes |
| `Runs.drop`; `Scheduler`, `Adoption` (`DropJob`); `Blobs.release`; `FileStore.delete` | Runs can be made again; references are counted | Yes |
| `Merge.write`; `RunWriter.close`; `RunDraft`; `IncomingFile`; `BlockFile`; `PageCache.of` | A file that this process made | Yes |
| `FileStore.recover` | A name of its own pattern, in a locked folder | Nearly: F |
| `LocalStages.close`, `delete`; `Rehearsal.main` | A temporary folder or file of its own | Yes |
| `UserFiles.writePrivateJson` (`up`, `token create`, `credentials`); `NodeCredentials.writePrivate` | A new file, or the pool's own, replaced at once | Yes. The first does not sync |
| `NightCommand` (`--report`); `NodeOptions` (the launcher's file) | The caller named it | Yes |
| Python client | It deletes and writes nothing | |

## What keys a cache
| Class and method | Its key | Holds? |
|---|---|---|
| `Staging.named`, `aimAt`; `StageId`, `RunId` | Job, stage, range, and a digest of the query, every step and the upload | Yes |
| `SharedDigests.of` | Schemas, columns, key, buckets, pinned pieces with their deletes, and the inputs' digests. Its scan has no filter | Yes. The engine's version comes by the next two |
| `RunLabel`; `FileStore.recover` | Pool, protocol version and run | Yes |
| `LoggedStep.engine`; `Staging.giveUp` | The protocol's version | Yes, if whoever changes a kernel raises it, as `CONTRIBUTING.md` asks |
| `TableUses.identity`; `SharedExchanges.tables` | The URL and two short hashes | Yes: it only chooses what to offer |
| `BroadcastTables.Key`; `Broadcasts`; `Holdings` | Job, stage and digest, with the read or the buckets | Yes |
| `ChunkShelf.Key`; `Scanner.ShelfKey` | Pinned file, offset and length | Yes |
| `Footers`; `Tables.samples` | Pinned file; with kind, declaration and size of sample | Yes |
| `LocalFiles.pinOf` | Inode, size, and both times | Yes |
| `Tables.recent`, `looks` | The declaration and a fresh listing, for 10 s; a look under way | Yes. A log that appears above a folder is missed for that long |
| `StoreIo.written` | URL, within one visit | Yes |
| `BlockingCalls.read` (plans, lists of files) | Job and digest, which is checked | Yes |
| `JobLog.byKey`; `Submitter.underWay` | Team and key, with the fingerprint; leader and caller | Yes; but E |
| `Receipts`; `Request.sender` | Token, route, body and the request's name | Yes |
| `RewriteGuard.KEEPS_ETAGS` | Bucket, for 10 minutes | Yes: it drops a condition only after a look that found nothing |
| `StoreTrial.passed`; `S3Store.bucketsSeen`; `S3Clients.regions`; `PlainGets.byBucket` | Process or bucket; a process has one endpoint | Yes |
| `CatalogClient.session` | The one catalog; renewed when refused | Yes |
| `Throttles`; `Patience`; `CallWindow`; `PageCache`; `Spares`; `Footprint` | Folder, URL, path or class | Yes: they decide no answer |
| `TaskContext.once`; `Estimator`, `JoinOrder`, `EmptyRows`, `Shapes` | A node's identity, within one task or planning | Yes, from their declarations alone |
| Airflow's `Tries._stem` | DAG, run and its start, task, map index and `max_tries` | Yes |
