# A local `state` that was away for seconds failed appends for good

- **Harm:** never ends
- **Found by:** an independent tester (a model), of the fixes to the leader
- **Test:** `UnmountedStateTest`

## How it showed

With the mount away for 3 s, appends failed as `INTERNAL_ERROR`, their plan "missing or damaged", and one as `OUTCOME_UNKNOWN`.

## Cause

The fix of `unmounted-state-tears-witness` made the witness wait, but plans and lists of files were still written below the bare mount point, and looked for there.

## Fix

Each call for a plan has the witness's check before and after it, and is tried again if that fails.
