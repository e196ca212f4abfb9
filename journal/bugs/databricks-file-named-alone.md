# A file that Databricks replaced is read if it is named alone

- **Harm:** wrong answer
- **Found by:** the author of the fix
- **Test:** `TableLogsTest.aRemovedFileThatIsNamedAloneIsRefused`

## How it showed

Its rows are read, though a commit beside it lists it as removed.

## Cause

Commits are found in the listing, and a single file's folder is not listed.

## Fix

If a single file's name has the mark of such a write, `-tid-N-`, its folder is listed for commits. That costs one listing, for those files only.
The team's grants were thought to stand in the way, and do not: logs above a file are already looked for with the pool's rights, and the refusal names only
the file and its commit. A folder that the pool itself may not list shows nothing.
