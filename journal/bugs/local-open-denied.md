# A disk that was full for a moment failed a job as ACCESS_DENIED

- **Harm:** never ends
- **Found by:** an independent tester (a model), record
- **Test:** `LocalOutputFaultsTest.aPassingFaultAtTheOpeningIsNoRefusal`

## How it showed

It took a full disk, or a lack of descriptors, just as the upload was opened.

## Cause

Every `IOException` there was a refusal.

## Fix

`LocalFailures` names the lasting causes, and the rest are tried again. A folder that cannot be looked at is also no longer listed as empty.
