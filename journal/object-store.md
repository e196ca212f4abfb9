# Talking to the store

## Retries are ours, not the SDK's

The SDK repeats any request whose reply is lost. For a conditional write that turns "it worked" into
"412: someone else wrote", and the commit would blame another writer for its own output. Its retries
are therefore off. `S3Calls` repeats a conditional write only after throttling or a refused
connection, and calls all else doubtful. Reads need their own loop in any case, since the SDK does not
retry a body that ends early.

## S3Proxy's If-Match is not atomic

The contract test raced four Completes with the same `If-Match`, expecting one winner, as
`If-None-Match` gives. On S3Proxy 4.1.0, three runs had 3, 4 and 2 winners. The assumption about the
store was wrong, so that test now races `If-Match` on local paths only, and takes turns on S3Proxy.
Two things follow. Records that the cluster's safety rests on are created under fresh keys with
`If-None-Match`, and never swapped. And `--overwrite` on such a store does not guard against an
outside writer in the same instant; the output is still one whole object.

No client can close that gap, so the manual states it as an assumption of the store. The other write lands between the
store's own comparison and its rename, inside one request. A look before the request is too early, and after it the other
object is gone without a trace. A lock object binds only writers that take it, and the pool's own jobs are already ordered by its log.
To delete the old object and create the new one with `If-None-Match` moves the same race to the delete, and shows readers no output meanwhile.
A trial at the start cannot prove that a store is atomic, since a race may always happen to have one winner.

## Whose is a local file?

After a doubtful commit the leader aborts the upload and asks whose the output is.

| Option | Outcome |
|---|---|
| A marker file beside it | A second name cannot appear in the same step, and is left behind |
| Keep a hard link, and compare inodes | Aborting removes the link before the question is asked |
| A hash of the job in the nanoseconds of the file's time | Works on more file systems, but any `touch` loses it |
| **An extended attribute, set before the link** | Chosen. It is on the inode, so it appears with the name. File systems without them are refused when the upload is opened |

The file is linked from inside the upload's folder, and aborting renames that folder. A paused leader
that wakes after the abort finds no path to link.

## 300,000 files

Reading every footer at 50 ms, 48 at a time, would take five minutes. Pinning reads 2,048 of them,
evenly spaced, and cuts the other files by bytes: a row group belongs to the piece that holds its
first byte. The price is that a column can be missed. A query that names it is refused, and
`SELECT *` fails when a worker meets it. Row-group bounds are packed as varints, since each job logs
its tables.

The first splits counted rows only, so 300,000 files of one row made one task. A file now costs as
much as 2,000 rows, in the splits and in the stage's estimate.
