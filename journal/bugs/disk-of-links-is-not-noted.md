# A disk that gave a table only links was not noted

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the fixes to shared disks
- **Test:** `KnownDisksTest.aDiskThatGivesATableOnlyLinksIsNotedAtItsFirstUse`

## How it showed

Under `daybreak up`, a disk below a table held links to files elsewhere. Once it was unmounted, a count gave 10 of 17 rows.

## Cause

Where `/` is allowed, a disk is noted at its first use, and that was judged by the files' real paths.

## Fix

Each mount that the listing reaches is noted too, if it holds a file or a link. It costs one more read of the table of mounts for each local table.
