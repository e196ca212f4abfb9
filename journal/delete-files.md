# Delete files

A `MERGE` of a scattered 1% of 16 million rows wrote the whole table again: 417 MB and 19 core-seconds, of which finding the rows took 1.2. Spark with deletion vectors wrote 5 MB. A table's `write.*.mode` was accepted and ignored.

## What is written

A statement already gives the numbers of the rows that leave, in a bucket for each file, with exact counts. So marking is one more fate of a file in `Removals`, and needs no new stage, message or log record.

| Choice | Why |
|---|---|
| One delete file for each data file, with the earlier positions too | Version 3 demands it of vectors. In version 2 it keeps a scan at one more file however many nights have passed, and lets a commit drop the old one |
| One vector in each Puffin file | Several would save requests, but a file of positions must be of one data file to be dropped with it, and one kind of split serves both |
| The library's bitmap and Puffin writer, but not its `DVFileWriter` | That one puts the library's version in the file, and orders vectors by a hash map. Bytes must be fixed for promise 1 |
| The table's own spelling of the data file's path | Readers compare it as text, and `s3a://` or `file:/` differ from the pinned URL. Plans carry it only where it differs and the table asks for delete files. The commit checks it again |

## When a file is rewritten after all

Spark marks for ever, and leaves the rest to compaction. A night has no operator, so the statement that would take a file past an eighth of deleted rows rewrites it. The choice depends only on counts, from the manifests and the stage.
Those of earlier deletes can be too high, where Spark has left several files that overlap. So they choose between marking and rewriting, and never show that a file is empty.

A delete file counts as 2,048 deleted rows. Without that, each night's few new rows would stay in a file of their own, with a delete file beside it. A tiny file still gets its first one, so that the mode can be seen to be obeyed.

## Conflicts

The check of a statement's condition already covered delete files, by their partitions. Two more are direct, since a wrong answer here would bring rows back: each marked file must still be live, and no delete file that the commit drops for it may be newer than the statement's base.
The library's own validation starts at the current snapshot, and so checks nothing: it would refuse after any expiry.

A commit may now have no data file. So the search for a job's files in a table, by which a doubted commit is recognised and a sweep is stopped, reads delete manifests too.
