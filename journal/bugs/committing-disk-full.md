# A local output that did not fit twice filled the disk for ever

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `LocalOutputFaultsTest.aCopyThatDoesNotFitIsRemovedAndLeavesNoDoubt`, `HopelessCommitTest.oneThatMayYetWorkWaitsWithItsReasonUntilItIsCancelled`

## How it showed

The job stayed `committing`.

## Cause

Every error left the completion in doubt, even one before the file was named.

## Fix

The copy is deleted, and the same upload is tried until there is room. A later try first measures the free space, so that it does not fill the disk again.
The job's status has the reason, and it [can be cancelled](cancel-loses-between-uploads.md). A job whose first parts find no room for a minute fails as `DISK_FULL`, before it commits.
The parts are still copied, since a later try needs them whole.

A first fix failed the job after 45 s. That failed jobs for a passing fault, and took a new limit in the promises, so it was undone.
