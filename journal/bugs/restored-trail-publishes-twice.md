# A trail that is put back with the state lets a job publish twice

- **Harm:** doubled rows
- **Found by:** the author of the fix
- **Test:** `RestoredJobTest.afterABackupAtAnyStepAJobWritesAndDeletesNothingMore`, `RestoredImagesTest`
- **Open**

## How it showed

The whole folder of `up` was copied, its jobs published, a loader took the outputs, and the copy was put back. All nine outputs of the case were published again.

## Cause

With no warehouse outside that folder, the [trails](../trails.md) lay in it.

## Fix

They lie above the output: in its bucket, or on its disk outside that folder.

If the top of the bucket refuses, as with credentials for one prefix, up to four folders further down are tried, as a tester suggested.

A script that also changes a local warehouse keeps a copy in both places. With only the outer one, it reported a `CREATE TABLE` as done that the restore had undone. So a turn that only a copy has raises doubt, but proves no success.

**What is left** is a copy that holds every place that took the trail: of the folder above, for a local output, or of the pool's if the output's store refuses all trails. Two histories then leave the same bytes in every store:

1. The pool is stopped, and started.
2. It is stopped, copied and started. The job publishes, a loader takes the output, and the copy is put back.

The job must publish in the first, and must not in the second. A declared place for trails would be a new setting that does what a `state` in a bucket does.

## Fix, after 0.5.0

[One mark](../one-mark.md) replaced trails. The mark lies outside the folder of `up`, and a restore ends every unfinished job. A copy that holds the mark too has the bytes of a restart, and must be declared.
