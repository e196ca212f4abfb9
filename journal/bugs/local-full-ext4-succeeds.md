# A link that failed for want of room gave success with no output

- **Harm:** lost data
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `LocalOutputFaultsTest.aChangedTimeAloneIsNeitherSuccessNorLeaveToPublishAgain`

## How it showed

The disk filled while the output was synced.

## Cause

ext4 moves the ctime even when the link fails, and that was taken for proof.

## Fix

As for [a failed link and a chmod](local-success-without-file.md).
