# Creating a table in a catalog once

Take two histories. In one, the request that creates a table is lost on its way. In the other it lands, its reply is lost, and someone drops the table and leaves its files.
The catalog then answers every question alike. The first must end in a creation, and the second must not.

## The rule

Publish by a call that consumes its source. The job creates the table under a name of its own, notes that table's UUID in the folder, and renames it.
In the first history the job's own name is still there, and the rename is sent again. In the second it is gone though the note exists, so the job ends as `OUTCOME_UNKNOWN`.
It cannot claim success, since someone may have dropped the table under its first name.

A rename's reply has no body, so it proves nothing. The first version trusted it, and the fault check then lost a table: a gateway answered `200 OK` by itself, the job succeeded,
and its sweep dropped the table under its first name. The second took a reply and a vanished source for proof, and asked again under the same `Idempotency-Key` if the reply was lost.
That still believed a false reply if an outsider had dropped the unpublished table. Now only a look that finds the table under another name is success
(`CatalogCommitTest.norIsItIfSomeoneDropsTheUnpublishedTable`). A table that is dropped between the rename and that look gives `OUTCOME_UNKNOWN`: the catalog answers alike in both histories.

A job whose rename got no reply may find a winner's table, and then append to it or fail. If that table is dropped, the late rename can still land. Dropping the job's own table after the commit left that open until then,
and a note of withdrawal before the drop was false if the rename landed just after it. So the job first *renames* its table to a second name of its own. Only one of the two renames can win, and a look shows which.

Each try creates its table under a new name. With one name for all, a late creation could take it again, and a late rename then publish that. The sweep lists the namespace to find them.

The note is a file, written on condition that it is absent, and no record of the log. So `reference` has the same rule, and the coordinator needs no further step.
A drop that deletes the folder takes the note, but also the data files, whose absence stops the job.

It costs a rename, a look and a small file for each new table, and a list in each sweep. The pool needs the right to rename, and the first name can be seen for a moment.
Only Iceberg's own server was tried. One that forbids two tables in one folder would fail the loser of a race to create, which here goes on to append.

| Option | Why not |
|---|---|
| `Idempotency-Key` alone, as in 0.3.0 | Catalogs may ignore it, or forget it |
| End every lost creation as `OUTCOME_UNKNOWN` | A plain lost request, or a change of leader, would fail the job |
| Create an empty table, and add the rows after | Readers see a table with no rows, and a failed job leaves one |
| Look for the catalog's `00000-UUID.metadata.json` | A catalog writes it before it commits, so one that fails in between leaves the same file |

The short fault check had shown the false reply to a rename only as a timeout, since it waited 16 minutes for the lost table's files to be swept. It did so in three runs of five on a loaded machine.
It now gives its verdict first.

## A note that lands late

In the fault check (seed 862372, at `18000673`), a creation ended as `OUTCOME_UNKNOWN` though nobody had touched its table. The logs fit this cause, which a test then reproduced for `CREATE TABLE` and `CREATE VIEW`:
the write of a try's note got an error, the try's table was dropped, and the note landed afterwards. A noted table that is gone looks as if it had been published and dropped.

A try's table is now dropped only once another has been noted, since the note is written only if there is none. A catalog that allows one table in a folder declines the next try,
so there the earlier table still goes first, after its withdrawal has been recorded (`bugs/late-note-is-unknown.md`).
