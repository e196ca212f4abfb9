# After images of a pool's disks are put back, an append can be committed twice

- **Harm:** wrong answer
- **Found by:** the author of the fix of [copied folders](copied-folder-appends-twice.md)
- **Test:** `RestoredImagesTest.rowsThatHaveBeenRewrittenAreNotAddedAgain`

## How it showed
An append was unfinished when `state` and the coordinator's folder were saved, and then succeeded. The table was rewritten, and the job's snapshot expired.
Once the very same files were back, the job added its rows again. The test moves them aside and back, in place of an image.

An independent tester (a model), trying the later fixes to SQL and files, got the same with no image. `cp -a` copied a running coordinator's folder,
and later wrote that copy over it. With the folder deleted first, or a restart since the copy, the job ended as `OUTCOME_UNKNOWN` and added nothing. No test has this case.

## Cause
Every byte and time that the pool keeps is then as after a restart, and the table has no trace of the job.
`cp` rewrites the folder's stamp in place, so its time of birth stays, and only a start makes a new one. The time of the last change,
which was used until [a needless doubt](chown-taken-for-restore.md) was mended, would have moved.

## Fix
Every start of all coordinators [counts as a possible restore](../restores.md), and the stamp is gone.

## Why it stayed open in 0.3.0
Nothing in the pool's own files can tell the two apart, and its workers may have been stopped too. Considered, and not built:

- To doubt every gap in a table's history after a restart of all coordinators. That fails healthy appends, as [a needless doubt](chown-taken-for-restore.md) showed.
- A receipt for each job, in the table's properties or its folder. No time is safe for deleting it, and other engines' removal of orphan files deletes one in the folder.
- A new stamp at each clean stop. That would show a copy written over the folder, but not after a crash.
