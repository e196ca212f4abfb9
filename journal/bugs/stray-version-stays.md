# A version that landed after its table was dropped stayed in the folder

- **Harm:** wrong answer
- **Found by:** the author of an earlier fix, by reading
- **Test:** `IcebergFolderTest.aVersionThatLandsAfterADropIsNotLeftForOtherEngines`, `aLateDeleteOfSuchAVersionSparesTheOneThatHasReplacedIt`, `TableCommitTest.aVersionThatLandsAfterADropAndTheJobsEndIsSwept`
- **Open:** in a store that ignores `If-Match`, and for a proxy's copy, as `failed-jobs-version-stays`

## How it showed
A table at a path was dropped just as a job committed. The job failed, but other engines could take its `vN.metadata.json` for a version of a new table there.

## Cause
Nothing deleted it, since a delete that comes late could take a real version that has its number by then.

## Fix
The job's sweeps delete it on condition of its ETag, also after `OUTCOME_UNKNOWN`. A local folder does that under the lock that a replacement takes.
A bucket gets `If-Match`, after a trial on a file of the job's own has shown that it honours that. No bucket that does was at hand to test.
Each sweep of a job that did not succeed costs one more look at the table.

With no condition, a delete can be held up while the name is freed and taken by a confirmed version, and nothing can take the request back. That would
lose rows, which is worse. A conditional write cannot help either: Hadoop's catalog goes by the name, whatever the content.

## Why the rest is an assumption
No client can prevent it. S3 conditions no write on another key, so a drop of the folder cannot stop a PUT that is under way. A multipart upload outlives
an outsider's drop too. A copy from a file inside the folder would narrow the window, but a drop lists and then deletes key by key. So `If-Match` on deletes
is among the [assumptions of the store](../../docs/promises.md#what-they-assume-of-the-store). A second reader (a model) checked this argument.
`aStoreThatDeletesOnNoConditionIsSentNoDeleteOfAVersion` shows that Daybreak's own answers stay right without it.

## A late copy of a commit that succeeded
Its version stayed too, since only failed jobs looked for strays. Now a job or a statement whose commit once got no reply sweeps for 15 minutes, and deletes a version whose number a drop has used up
(`DroppedTablesTest.aLateCopyOfAJobsCommitIsSwept`). No job knows of a proxy's own copy of an answered commit, so that one stays.
An independent tester (a model), of the part "promise", showed it on real processes with an `ALTER TABLE`. Seed 9106 of the check of scripts had the same symptom.
A sweep after every drop was built (6b1d0edc) and undone. An independent tester (a model), of the part "catalogs", copied a dropped table back from a backup, and the sweep deleted its versions.
Sparing a version whose manifests are there would not do: a copy that begins with a version puts the same bytes at the same key as the proxy does (`aSweepLeavesATableThatIsCopiedBack`).
Each waiting sweep also held a list of recent jobs, so 1,024 drops took the leader's heap to 104 MiB.

A copy of the hint's write stays in the same way, since MinIO takes a PUT with `If-Match` on a deleted key. Other readers then fail on a version that is gone.
The check of scripts met that with seed 96102, and an independent tester (a model), of the promises, repeated it 3 of 3 times. No fix was tried.

## A statement that was overtaken
An independent tester (a model), of the part "core", found that a `CREATE TABLE`, an `ALTER TABLE` or an expiry left its version if that landed, with a reply, after a drop or a `CREATE VIEW` had used its number up.
Only jobs that write rows were swept after a plain failure. Now the statement deletes the stray that its next look finds (`aStatementThatIsOvertakenLeavesNoVersion`).

Two more ways for `failed-jobs-version-stays` were worked through, and not built. A mark that uses up the stray's number would make a plain delete safe, but would also rule out a table that is being created at that moment.
And a tombstone in the stray's place, written on condition, is an empty table to other engines.
