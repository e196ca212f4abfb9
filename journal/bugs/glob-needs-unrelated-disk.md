# A glob needs a disk that gave it no file

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the fixes to shared disks
- **Test:** `KnownDisksTest.aGlobDoesNotNeedADiskThatGaveItNoFile`
- **Open:** no fix was tried, for lack of time

## How it showed

Under `daybreak up`, `home/*/sales.csv` was read while an unrelated disk was at `home/phone`. Once that was unmounted, the glob got 503. 0.2.0 answered.

## Cause

[Each mount that a listing reaches is noted](disk-of-links-is-not-noted.md) if it has any file.

## Fix

None yet. To undo that rule would bring back a wrong answer.
