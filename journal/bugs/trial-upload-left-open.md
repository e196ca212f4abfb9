# A coordinator's trial of the store left an upload open

- **Harm:** never ends
- **Found by:** the promise check (`LEFT_BEHIND`, seed 74)
- **Test:** `StoreTrialTest.anUploadThatAFailedTrialOpenedLateIsAborted`

## How it showed

After a run in which the coordinators restarted while the store was slow and held writes, an upload to `state/.daybreak-trial-…` was still open.

## Cause

By reading: a trial tidied once, and left the rest to the next trial of that name. But none follows one that passed, and one that failed at the start is repeated
at an output's bucket, and not in `state`. The record does not show which of the two it was.

## Fix

After a trial or a tidying in which a call failed, the key is tidied again at doubling intervals for 17 minutes. The run was not repeated.
