# A local output that did not fit twice filled the disk for ever

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `LocalOutputFaultsTest.aCopyThatDoesNotFitIsRemovedAndLeavesNoDoubt`, `HopelessCommitTest.aCompletionThatIsAlwaysTurnedDownFailsTheJob`

## How it showed

The job stayed `committing`.

## Cause

Every error left the completion in doubt, even one before the file was named.

## Fix

The copy is deleted, the same upload is tried for 45 s, and the job then fails as `DISK_FULL`. So does one whose parts find no room for a minute. The wait was first a minute, which with its pauses kept a job from being cancelled for over 65 s, and the reproducer then failed under load. The parts are still copied, since a later try needs them whole.
