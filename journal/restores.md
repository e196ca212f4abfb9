# No proof, no commit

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
   If there was no table then, its first snapshot must be of a job that the log shows to have pinned its input for that table.
   In a catalog, no table that the job [noted as its own](creating-in-a-catalog.md) may be unaccounted for, either.
   A lost reply needs the same proof. Without it the job ends as `OUTCOME_UNKNOWN`.

A job that finds no table looks once more before it commits, since the table may be rebuilt meanwhile.

## Receipts

With snapshots alone, a restart would put every unfinished job in doubt whose table had had a newer snapshot expired. So each commit also puts its job's id at the head of
the table's property `daybreak.receipts`, which keeps 100. A job pins the newest along with the table's version. If the list has the job, it has committed. If the list still has
the pinned one and lacks the job, it has not. If the list has been cut short or removed, the snapshots decide as before. This needs no record of how far the list was pruned, and no sequence
numbers, which format 1 lacks. Jobs of 0.3.0 pinned no receipt, so they rely on none. It assumes that nobody sets the property back to an older value.

## What it costs

After all coordinators have been stopped together, and so after any restart of a pool that has one, an unfinished job ends as `OUTCOME_UNKNOWN` if its table
has been dropped, or created by an outsider, since its submission. So does one that is cancelled while its output is out of reach for 10 s.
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
  A table that loses all trace of its creation, and is then rebuilt by a job that the pool remembers, is such a case too: that job cannot be told from the winner of a race.
  That takes a restore and the deletion of the table's folder or, at a path, a lost reply and the deletion of its versions by hand.
- **The key of a job that was submitted after the backup is free.** Only the output can remember it. An object refuses a second job by being there.
  A table's snapshot now holds a digest of the key and the request, so a retry that would add the rows again fails, and names the first job
  (`RestoredJobTest.aKeyThatARestoreHasFreedAddsNoRowsTwice`). Once that snapshot has expired, nothing is left to tell.
