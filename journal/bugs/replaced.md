# Files that Databricks or Hudi had replaced were read

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `TableLogsTest.filesThatDatabricksRemovedOrNeverCommittedAreRefused`, `hudisFilesAreKnownByTheirNames`

## How it showed

Rows were doubled in a folder whose `_committed_N` lists a file as removed, and in one with two versions of a Hudi file and no log in sight.

## Cause

Both markers start with `_` or lie elsewhere, so nothing looked at them.

## Fix

`DatabricksCommits` refuses a file that a commit beside it has removed, or whose write has started and has no commit. Folders that hold only live files
are read as before. Hudi's files are known by their names. Neither was tried on the real writer: the files follow the tester's case.

**Cost:** one small read for each commit in a folder that holds files of several writes. A file that is named alone is not checked, as its folder is not listed.
