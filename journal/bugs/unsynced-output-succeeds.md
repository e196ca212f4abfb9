# A local output could succeed before its name was durable

- **Harm:** lost data
- **Found by:** an independent reader (a model), of every success and deletion
- **Test:** `HopelessCommitTest.aNameThatCannotBeMadeDurableIsNoSuccessYet`

## How it showed

By reading, and then in the test. The sync of the folder failed after the rename, and the job succeeded. A power cut could then have taken the output away.

## Cause

The leader's next look saw the file, and took that for success.

## Fix

It syncs the folder first, and the job waits while that fails.
