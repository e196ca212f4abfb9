# Commits succeeded, and a read-only hint stayed old

- **Harm:** lost data
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `LocalOutputFaultsTest.aSmallFileIsReplacedByTheRightsOfItsFolder`

## How it showed

pyiceberg, which follows `version-hint.text`, never saw another row.

## Cause

The old file was opened for writing only to lock it, and the refusal was swallowed.

## Fix

A small file that may not be written is replaced under a shared lock on it and a sole lock on its folder. `--overwrite` still refuses a read-only output.
