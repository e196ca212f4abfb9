# A mount below a hidden folder blocked its table for good

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the later fixes to the coordinator
- **Test:** `KnownDisksTest.aDiskBelowAHiddenFolderIsNoPartOfTheTable`

## How it showed

After a mount of 3 s at `table/.snapshot/daily`, jobs on the table got 503.

## Cause

The fix of `unnoted-disk-loses-output` notes every mount, and every disk below a table was required, although a listing skips hidden folders.

## Fix

Those are not required.
