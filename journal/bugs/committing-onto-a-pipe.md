# An output onto a named pipe was uploaded anew for ever

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `LocalOutputFaultsTest.noUploadIsOpenedToAPipeOrToANameThatIsTooLong`, `HopelessCommitTest.aCompletionThatIsAlwaysTurnedDownFailsTheJob`

## How it showed

The job stayed `committing`.

## Cause

A pipe was absent to a look and taken to a link, and only `ACCESS_DENIED` was counted.

## Fix

Anything but a file at the path is `OUTPUT_EXISTS`, and every certain refusal counts.
