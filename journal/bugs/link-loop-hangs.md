# A symbolic link to itself in a table's folder hung the submission

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the fixes to files
- **Test:** `LocalOutputFaultsTest.aLoopOfLinksIsNotWaitedFor`

## How it showed

With `2.csv` linked to itself below a table's folder, `submit` had not ended after 25 s. So it was with a hidden link such as `_x`, which the table skips.
A pool refused a loop that was named as the table itself at once.

## Cause

Only a link to a folder above it was known as a loop. The system's `ELOOP` was taken for a passing fault, and tried again.

## Fix

`ELOOP` is a refusal. A listing takes such a link as it takes one that leads nowhere: the table is refused if the link is among its files, and is read otherwise.
