# A file that Databricks replaced is read if it is named alone

- **Harm:** wrong answer
- **Found by:** the author of the fix
- **Test:** `TableLogsTest.aRemovedFileThatIsNamedAloneIsRefused`
- **Open:** not tried; it needs a listing of a folder that the job's team may not be granted

## How it showed

Its rows are read, though a commit beside it lists it as removed.

## Cause

Commits are found in the listing, and a single file's folder is not listed.

## Fix

None yet.
