# A restored job failed though the bucket kept its version

- **Harm:** misleads
- **Found by:** an independent tester (a model), operator's tools
- **Test:** `RestoredJobTest.aJobWhoseObjectWasReplacedLooksForAKeptVersion`

## How it showed
A job had no upload in a backup. It succeeded, and a later job replaced its object. After the restore it ended as `OUTPUT_EXISTS`.

## Cause
That its new upload was not published was taken to settle all earlier ones too.

## Fix
A job that may have been restored, and finds another's object in its way, still looks for a kept version of its own before it fails.
