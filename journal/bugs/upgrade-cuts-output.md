# A job that was uploading during an upgrade succeeded with a cut or unreadable output

- **Harm:** lost data
- **Found by:** an independent tester (a model), operating
- **Test:** `UpgradeTest.aJobStartsOverUnlessItIsCommitting`, `UpgradeTest.aCommittingJobThatMustUploadAgainStartsOver`

## How it showed
A pool went from 0.1.0 to 0.2.0 while jobs over times with offsets were uploading. One CSV output lacked rows by either
version's rules, and a Parquet output could not be read.

## Cause
The last steps of a job count off rows and bytes of the runs before them. Workers delete an older version's runs, the new kernels
made other rows, and the encoders and uploaders took the logged numbers and dropped the rest.

## Fix
Each step is logged with the protocol's version, which is also what makes workers delete their runs. A leader tells its scheduler
of no step of another version, and starts the job over from its pinned query. If an output had been laid out, the upload is dropped
and another is opened. A job whose commit is logged is published as it is, and starts over only if that upload is dropped.

A table's files have no upload to drop, and a local one is never written twice, so the old version's bytes would have stayed under the
new one's description. Deleting them first was rejected: a deposed leader could do so late, to the new files. So the new files have
other numbers, and the old ones stay in the job's folder, in no snapshot.

The cost is all the work that such a job had done, most of which the deleted runs cost already. The query is not compiled again,
so it keeps the types and the rewrites that it was accepted with.
