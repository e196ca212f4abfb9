# No proof, no commit

Since 0.5.0 this is the rule only for a job whose [trail](trails.md) cannot vouch for it. After 0.5.0, [one mark](one-mark.md) replaced both.

## The problem

A restore takes the pool back to a time when a job was unfinished, though it may have published since. Version 0.3.0 guessed twice.
A coordinator guessed whether there had been a restore, from its files' times of birth, from an empty folder, and from whether the other members' ports were open.
A job then guessed whether its table had been rebuilt, from the parents of the manifest lists that it had left. Each guess failed in both directions:

| Guess | Missed | Saw what was not there |
|---|---|---|
| A restore | [Images of the disks](bugs/restored-image-appends-twice.md) | [A `chown`](bugs/chown-taken-for-restore.md), [a new list](bugs/new-list-taken-for-restore.md) |
| A rebuilt table | [A folder that was deleted](bugs/rebuilt-new-table-doubles.md) | [A lost race](bugs/lost-creation-race-unknown.md) |

## The rule

1. **Every cold start may be a restore.** A restore stops all coordinators. So a leader knows that none has just happened if its own process, or a follower's, has seen the witness move on.
   Any other leader records the log's version in its first testimony, and later testimonies carry it on. It takes no further call to the store.
2. **Each job from before then looks at its output at once,** and does not pin, commit or end until it has. If it finds its output, it has succeeded.
3. **A table proves that there was no commit** only if it is the table that the job was submitted to, with every snapshot or every receipt since.
   If there was no table then, its first snapshot must be of a job that [pinned its input before this one could have published](#a-winner-or-a-rebuilder),
   or the job must show that [no other table has had its rows](#the-list-of-sent-commits).
   In a catalog, no table that the job [noted as its own](creating-in-a-catalog.md) may be unaccounted for, either.
   A lost reply needs the same proof. Without it the job ends as `OUTCOME_UNKNOWN`.

A job that finds no table looks once more before it commits, since the table may be rebuilt meanwhile.

## Receipts

With snapshots alone, a restart would put every unfinished job in doubt whose table had had a newer snapshot expired. So each commit also puts its job's id at the head of
the table's property `daybreak.receipts`, which keeps 100. A job pins the newest along with the table's version. If the list has the job, it has committed. If the list still has
the pinned one and lacks the job, it has not. If the list has been cut short or removed, the snapshots decide as before. This needs no record of how far the list was pruned, and no sequence
numbers, which format 1 lacks. Jobs of 0.3.0 pinned no receipt, so they rely on none. It assumes that nobody sets the property back to an older value.

## A winner, or a rebuilder

A job may have created its table, and finds one that another job of the pool began. That job won a race, or the table was deleted and it made it again from a copy of the rows.
At first any job that had pinned its input for the table counted as a winner, which doubled the rows in the second case.

The table cannot tell the two apart, but the order of the log can. Input is immutable once it is pinned, so a job that pinned before this one could have published has none of its rows.
The log keeps both moments (`LoggedJob.pinnedAt`, `exposedAt`). A job can have published from its first decision to commit, or from the first cold start that it lived through,
which the leader logs before it pins anything. The witness's last cold start would not do: one more restart would put the rebuilder before it.

A job that may only create its table adds no rows in either history, and fails as `OUTPUT_EXISTS`.

## The list of sent commits

A winner that pinned later still gave `OUTCOME_UNKNOWN`, even if the loser had sent nothing but an append to the winner's table. A table can be a copy of the job's rows only if another table had them first.
So a job that found no table lists, in one file beside its manifests, each table that it is about to send its commit to (`SentCommits`). It may go on if every line is harmless:

- the table that is there now, whose whole history lacks the job;
- in a catalog, its new table, which still has the job's own name or was dropped under it.

At a path each try to create has a line of its own, which goes when the store declines that try.

**The proof is a file's presence, never its absence.** Both earlier fixes that doubled rows reasoned from what was missing, and someone had deleted it. The list is begun once, before the decision to commit,
with a random key that the decision holds. After that it is only changed on condition of its ETag, and never made again. So deleting the versions leaves the line, deleting the folder takes the proof, and a deposed leader's
late list has another key. A job that lived through a cold start before its decision begins none, since it may have forgotten a commit. The list is deleted after the job's end, so a later restore finds no proof either.

It assumes that the store's `If-Match` is atomic, as S3's is. On S3Proxy, two leaders that change the list in one instant could lose a line.

It costs a job that creates its table two small writes, a read and a delete. Logging each try in Raft would cost a round through the log and the witness, and would not survive a restore.

One case stays unknown, rightly: at a path, a creation gets no reply, and a later writer then creates the table. A creation that landed and whose version was deleted leaves the same calls, files and log.

## What it costs

After all coordinators have been stopped together, and so after any restart of a pool that has one, an unfinished job ends as `OUTCOME_UNKNOWN` if its table
has been dropped, or created by an outsider or by a job from after the restart, since its submission. So does one that is cancelled while its output is out of reach for 10 s.
In 0.3.0 those were plain ends, and wrong after images. A restart of one coordinator at a time costs nothing, provided that the log grows in between.

## Options that lost

- **Doubt every job that is older than the leader's process.** It needs no record, but a rolling restart and each later failover would put healthy jobs in doubt.
- **Ask only the leader's own process.** That was built first. A coordinator that restarted alone, and won the next election, then put every job in doubt.
- **Trust the table's `daybreak.created-by`, if that job is in the log.** Properties are copied when a table is rebuilt. And a job that waited in the backup may itself have rebuilt
  the table from the other's rows: `TableCommitTest.evenIfAJobThatWaitedInTheBackupRebuiltIt`.
- **Keep the guess for cancels alone.** It spares a plain restart the doubt, and reports a published job as cancelled after images. A needless doubt is the lesser harm.
- **Hold restored jobs for the operator.** Every power cut would need one.

## What nothing can prevent

Take two histories with the same backup. In one, something happens after it that leaves no mark outside `state` and the coordinators' folders. In the other nothing does.
After the restore the pool reads the same bytes in both, so it acts alike in both. The manual states these as assumptions:

- **A token or a grant that was revoked works again.** Refusing it would mean refusing every token after every cold start. A second record elsewhere is only a second `state`,
  which would be lost or restored in its turn; the credentials' folder is each machine's own, and may be read-only.
- **An output that was published and then removed without trace is published again.** Otherwise no unfinished job could publish after a power cut.
  A bucket with versioning keeps a trace, and the first look now finds it. In 0.3.0 such a job looked only before it failed, and so published again.
  A `DROP TABLE` leaves one too: a catalog's table leaves the job's note, and a warehouse's leaves its UUID, which follows from the job's id.
  A new table whose folder was deleted leaves none: the job writes its rows again if there is no table, or one that a job older than its own commit began.
  Whoever also adds a saved copy of those rows to that table has them twice, whichever comes first.
- **The key of a job that was submitted after the backup is free.** Only the output can remember it. An object refuses a second job by being there.
  A table's snapshot now holds a digest of the key and the request, so a retry that would add the rows again fails, and names the first job
  (`RestoredJobTest.aKeyThatARestoreHasFreedAddsNoRowsTwice`). Once that snapshot has expired, nothing is left to tell.
