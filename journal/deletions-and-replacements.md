# Every call that deletes or replaces a stored object

Testers lost data through five calls that trusted a refusal, an absence or one old reply. So every call of `delete`, `abortUpload`, a `put` that may replace, and a catalog's drop, rename or update
was listed by a search, and asked: what proves that nothing needs the object, if a reply before it was stale, lost, or the answer to a second copy?

The answers come from reading. "Mended" has a test and a file in `bugs`. A store's reads are assumed fresh, but its listings are not of one moment. A catalog's reads may be 10 s old.

## Tables

| Call | What proves it | What the sweep found |
|---|---|---|
| `TableFolder.put`, a version | `If-None-Match` on one key for each number, or `If-Match` on a stray. It was parsed back. Only a look shows success | Mended: two keys for one number, unreadable versions, and a real version taken for a stray |
| `CatalogClient.commit` | The requirements of UUID, snapshot, schema and partitioning. All tries have one snapshot id | Mended: a late copy in format 1; a refusal and then an old reply ran an update twice |
| `TableSweep.discard`, a failed job's files | The job ended with a proof from the table of its UUID, and the table is asked again. With no proof, a `keep` file or `OUTCOME_UNKNOWN` spares them | Mended: a table that a rename hid from the search |
| `TableSweep.tidy`, manifests of lost tries | The job's own snapshot is present, and does not name them. An old reply lacks it, so nothing goes | |
| `TableSweep.dropTemporaryNames` | No manifest has a name that does not end in `.parquet` | |
| `Expiry` and `DeadFiles` | A look that has the job's receipt. Every snapshot that stays is read, and any failure of that stops it | Mended: an old reply, and a tag that is made between the look and the commit |
| `FolderDrop`, files and versions | A tombstone of that UUID is present. Numbers are never used again, and versions go on `If-Match` | Mended: a second copy's refusal, and a late tombstone. **Left:** Spark restarts at version 1, in a store that ignores `If-Match` |
| `TableFolder.deleteStraysOf` | Two equal looks, the job's own id, and a number that a drop has used up, or a store that was just seen to heed `If-Match` | **Left:** `failed-jobs-version-stays` |
| `TableFolder.settled`, Hadoop's temporary file | Its writer then commits again, and a further version hides a slow copy | Mended: a wait stood for a fence |
| `VersionHint` | `If-Match`, and it only rises. Readers list the folder without it | Mended: a hint that outlived its table |
| `creating-NUMBER` | That number has been used, so no creation can take it | |
| Manifests, and `RewriteGuard`'s data files | The name has the try's random id, or the bytes are the same | |
| `SentCommits` | `If-Match`. Losing it can only leave a doubt | |
| `DropNote` | A warehouse's is named by its tombstone, so all copies are equal. A catalog's is written while the table lies in a transit | **Left:** if the catalog refuses that drop, and the note's write lands again after a later drop's, it has older receipts |

## Names

| Call | What proves it | What the sweep found |
|---|---|---|
| `SlotFile`: a view, function or schema | `If-Match` and a nonce. The file is never deleted | Mended: a creation could pass its schema's drop |
| `Transit.enter` | The namespace is gone after the try, or spent. What comes in is judged by UUID | Mended: a table stranded with no properties, no list of namespaces, or a cancellation |
| `Transit.forward`, the drop or rename | The name is used once, and was just seen to have that UUID | |
| The drop of a transit | The catalog refuses one that is not empty | Mended: a refusal never ended |
| `NewEntry`, unpublished tables | The name is the job's own. A noted one is first renamed aside, which a late publication cannot pass. No file is purged | Mended: a table was dropped because its note was absent |
| `RestSchema`, a drop or a change | It is sent after a note, and again only under a key that the catalog heeds. The catalog refuses to drop one that is not empty | **Left:** where keys are ignored, a proxy's late copy can drop an empty successor, or set a property again, as the protocol has no condition. `lost-schema-request-is-unknown` |
| `RestView.replace` | The UUID, the version that was seen, and in a history the refusal to add a version twice | Mended: a replacement cut the history. **Left:** in a view that keeps one, a late copy of an `ALTER` sets its properties again |

## Outputs and the pool's own state

| Call | What proves it |
|---|---|
| `completeUpload` | `If-None-Match`, or the ETag that was pinned at submission. An upload completes once |
| `abortUpload` | Its drop is in the log, or the abort's outcome is traced. A stray has no parts, and the leader still led after listing it |
| `StoredPlans.discard`, `StrayPlans` | The job's end is witnessed, or the plan was listed before this leader's first testimony, whose log lacks it |
| `ResultSweeper` | It lists, reads the log, and then proves that it still leads |
| `Witness.prune` and `forget` | A later checkpoint has been written. A content is listed before its claim, and deleted after it. See `lost-coordinator-disks.md` |
| `RaftDisk` | The witness has a later generation, or holds what the disk had |
| `MountNotes` | `If-Match` |
| Trials, warm-up files, staged local uploads | Each has a name of its own, and no user's data |
| Workers' runs and spills | Lineage makes them again, and a consumer checks its cover |

## Recovering a table that 0.4.0 damaged

The changelog's steps were tried on tables that 0.4.0's `reference` had damaged.

| Damage | Result |
|---|---|
| Unreadable metadata at a path, by a replacement and by an infinite default | Readable and writable again |
| The same in Iceberg's REST test server | Its loads timed out. A drop, and a registration of the earlier file, worked |
| Swapped columns in format 1 | `VERSION AS OF` gave the right values. Where Spark reads a null, Daybreak still reads the value, so the steps now say to look with Spark |
| Deleted rows that returned, and mismatched tuples with delete files and with vectors | The rows were right again. `SELECT *` brought the dropped column back, so the steps now list the columns |
| Two versions of one number, put side by side by hand | Deleting the `ALTER`'s worked |
| A live file, deleted by hand | A copy worked, and so did an earlier snapshot. A tester (a model) found that a wrong sweep also takes the list of manifests, which a replacement needs, so the steps now make a new table |
