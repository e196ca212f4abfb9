# Tables by name

Scripts create, alter and drop tables, and each statement must act once although leaders die and their requests come late.
These options were weighed by argument, and only the chosen ones were built. `CatalogFaultsTest` stops each kind of statement at each of its writes,
lets another try finish it, makes new tables, and then delivers the held requests.

## Dropping a table that has no catalog

Hadoop's catalog deletes the folder. A late delete of `v1.metadata.json` would then take the next table's first version, and a late put would bring the old table back.

| Option | Why not |
|---|---|
| Delete each version on condition of its ETag | Some buckets ignore that condition, and it stops no late put |
| Keep a last, empty version for ever | Spark would still list the table |
| List the folder, and delete what is there | A job that was planned before the table existed may have files there, and may yet create the next table |
| A marker in the schema's folder | A team may have a grant for the table's folder alone, and each commit would need another read |

So a drop commits a tombstone as the next version, which races with writers as any commit does. It then writes an empty mark with that number and the UUID, deletes the files that the
snapshots name, and deletes the tombstone last. The next table starts above the mark, so no name is used twice. Orphans stay.
A creation that comes late lands at or below the mark, and is known by `daybreak.created-by`. Another engine's table lacks that, and counts from any number.

## Altering a table in a REST catalog

A commit can require the table's UUID, schema, partitioning and snapshots, but not its version. So a late change of properties would be applied again, and would set the receipts back.
The schema's id is no fence, since renaming a column twice gives the old id again. Each change therefore adds an empty snapshot. A warehouse compares versions, and needs none.

## Views

A warehouse keeps each view, function and schema in a file that is only ever replaced on condition, and never deleted. In a REST catalog they are Iceberg views, so that Spark can share them.
The first version kept a view's ANSI mode and zone in its version's summary. Iceberg's own server drops that on creation, and a lenient cast then failed. They are now properties,
with a digest of the text that they belong to.

## Expiry and running jobs

Keeping every snapshot since the oldest unfinished job would make an expiry depend on unrelated jobs. Adding a snapshot's id to each plan would change the digests by which a rerun is judged.
So the proof is by file: a snapshot stays if a pinned file would go with it. The expiry first waits for the planning that has begun, since a job may have read a snapshot without being in the log yet.
Which snapshots go is logged, so a second try expires no more, and can still find the files of those that the first removed.
