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

## Renaming in a warehouse

It stays refused, as in Hadoop's own catalog, since a name is a folder.

| Option | Why not |
|---|---|
| A pointer from the new name to the old folder | Spark would read the table under its old name, and a new table of that name would have no folder |
| New metadata over the old data files | Grants are of folders, and Spark's drop of a later table of the old name would delete those files |
| Copy the files | It takes as long as `CREATE TABLE AS`, and then still needs two commits, with a protocol for the time between |

## Altering a table in a REST catalog

A commit can require the table's UUID, schema, partitioning and snapshots, but not its version. So a late change of properties would be applied again, and would set the receipts back.
The schema's id is no fence, since renaming a column twice gives the old id again. Each change therefore adds an empty snapshot. A warehouse compares versions, and needs none.

## Dropping and renaming in a REST catalog

Those calls name a table and take no condition. At first each was sent just after a look at the UUID. A late one could then drop a newer table, or rename it:
the common swap `RENAME t TO old; RENAME new TO t; DROP old` restores exactly the state in which its first request works again.

A rename does have one condition that a client can spoil for good: its destination's namespace must exist. So each try opens a namespace with a random name (`Transit`), moves the table into it,
checks the UUID there, drops it or moves it on, and drops the namespace. Before it moves anything it closes every other transit of that name, so of any two tries one has stopped the other.
A name is freed only by such a try, and so no request of Daybreak's is alive when Daybreak makes a newer table. A drop takes about ten calls in place of three.
`CatalogFaultsTest.soIsARestCatalogs` stops each statement at each request, makes new tables, and then sends all its requests again.

| Option | Why not |
|---|---|
| Rename to a name of the job's own, and leave the table there to block late copies | It must stay for ever, other engines list it, and a rename frees that name again |
| `Idempotency-Key` | It stops a copy of an answered request, but not a first one that comes late, and catalogs may ignore it |
| Wait until an old leader's requests must have timed out | Nothing bounds a pause |

A UUID alone does not show that a rename is due. After `RENAME a TO b; RENAME b TO a`, a leader that woke from a pause opened a new transit and made the first again.
So a try moves nothing that has the job's receipt. What lies in a transit goes on even with the receipt, since its leader may have died just after writing that.
Nor does it move a table whose receipts no longer reach back to the one that the statement saw.
A rename that is refused takes its receipt back. It first moves the table to a second name in the transit, since a late request could otherwise send it on without one.

A catalog that allowed no transit at first got plain requests, which can take a newer table. The statement is now refused there.

That a table is gone does not say who dropped it, so two `DROP`s could both succeed. A job now writes its id beside the table while that lies in its transit.
A claim before the move would outlive a refused drop, and a claim after it could be for a drop under another name. Other jobs leave such a transit alone, since they may have no right to that folder.

The price is that a rename is two steps. A writer that found both names free could take both, and strand the table. So a look for writing that finds no table first finishes any transit of that name, which costs a list of namespaces.
That missed a creation which was bound earlier: under random scripts one took the old name while the new one was being refused, and the view came back only after a later drop.
Now a rename withdraws every unpublished table that waits for its old name, and a creation closes that name's transits once its table is waiting. So one of the two always sees the other.

**What no client can prevent.** Take a request that frees a name. Let the network hold it, while another engine drops the table and makes a new one. That engine closes no transit, and the request's bytes
are those that must work if it does nothing, so the catalog acts on the newer table. A client can only choose a request whose effect can be undone, as the move is.

## Schemas in a REST catalog

A namespace has no other object whose absence could stop a late request. All that a client can choose is whether to send a second one.
A late drop or change of properties destroys something newer, so those are sent once: a property first says that the request may be under way, and a try that finds it ends as `OUTCOME_UNKNOWN`.
Without that property every failover during the statement, and every failed look, would end so.

**What no client can prevent.** A creation that is lost and one that is held look alike for any length of time. A client that must finish sends another, and nothing that it or a later `DROP` does can spoil the first, whose only condition is a free name.
Giving up instead would not stop it either, and would fail the first statement of a nightly script for one lost packet. So it is sent again. The worst outcome is an empty schema.

## A leader that wakes

Receipts stop a second try only of a statement that has succeeded. Take a leader that is paused before it looks. The next one finds the table renamed, and the `DROP` fails. The table is renamed back,
and the first leader wakes and drops it. Creations and `ALTER` had the same hole, in both kinds of catalog.
One rule closes them all: after the look that a write depends on, the leader logs a barrier and waits for the witness (`Attempt.confirm`). So its write is conditional on a version, or goes into a transit,
that the next leader sees too. It costs one write to the witness for each statement. A file that marks the statement as ended would need a folder, which a schema lacks, and could never be deleted.

## Letter case

A view answers to its name in any case, so it hid a table `T` that was created after the view `t`. Each kind now looks for the other in every case. Two that are created at the same moment have different keys in the catalog, and no condition covers both.
Folding every new table to lower case would close that, but Spark's Iceberg catalogs would then not find `T`, and would create a second table. That is the likelier harm, so the race stays a known issue, and a query that could mean both is refused.

## Views

A warehouse keeps each view, function and schema in a file that is only ever replaced on condition, and never deleted. In a REST catalog they are Iceberg views, so that Spark can share them.
The first version kept a view's ANSI mode and zone in its version's summary. Iceberg's own server drops that on creation, and a lenient cast then failed. They are now properties,
with a digest of the text that they belong to.

A late request could bring back a dropped view, or an older text. A view is now created [as a table is](creating-in-a-catalog.md), and dropped through a transit.
Its changes can require only its UUID, which cannot be reassigned. But making an unknown version current is an error. So a view keeps one version, and each change first makes current the one that it saw. That is a compare-and-set, at the price of the view's history.

In a warehouse a view and a table are different files, and both could be created at once. A look after the write would not do: both creators may die before it. Holding the table's first version for as long as the view lives would make Spark list a table.
So each creator spoils the other's condition first (`FolderView`). In a REST catalog the specification gives that duty to the server.

## Expiry and running jobs

Keeping every snapshot since the oldest unfinished job would make an expiry depend on unrelated jobs. Adding a snapshot's id to each plan would change the digests by which a rerun is judged.
So the proof is by file: a snapshot stays if a pinned file would go with it. The expiry first waits for the planning that has begun, since a job may have read a snapshot without being in the log yet.
Which snapshots go is logged, so a second try expires no more, and can still find the files of those that the first removed.
