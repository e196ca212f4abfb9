# One failed look at a local folder made it empty

- **Harm:** lost data
- **Found by:** an independent tester (a model), connectors
- **Test:** `LocalOutputFaultsTest.aFolderThatCannotBeLookedAtIsNotEmpty`

## How it showed

After one EIO a table with declared columns had no rows, and the job succeeded.

## Cause

`Files.isDirectory` is false after any error.

## Fix

Only a path that does not exist, or that no file can have, is empty.
