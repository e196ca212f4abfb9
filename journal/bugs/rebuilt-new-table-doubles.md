# A restored job adds its rows again to a rebuilt table that it had created

- **Harm:** lost data
- **Found by:** an independent tester (a model), trying the fixes to mounts and publishing
- **Test:** `TableCommitTest.evenIfTheWholeFolderWasDeleted`

## How it showed

A job that creates a table was unfinished in a backup, and then committed. The user copied the rows out, deleted the folder, and made the table again. After the restore it had 14 rows, not 7.

## Cause

The restore takes back the pool's knowledge of the commit, and the deletion the table's. What is left is exactly what another writer leaves who created the table first, and then the job must append.

## Fix
A job in doubt commits to a table that is younger than itself only if [a job of the pool began it, from input that cannot hold its rows](../restores.md#a-winner-or-a-rebuilder).

## Why it stayed open in 0.3.0
Ending every such job as `OUTCOME_UNKNOWN` would also end those that merely waited while another created their table, whenever all coordinators lose their disks, which cannot be told from a restore.
