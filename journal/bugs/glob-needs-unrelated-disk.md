# A glob needed a disk that gave it no file

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the fixes to shared disks
- **Test:** `KnownDisksTest.aGlobDoesNotNeedADiskThatGaveItNoFile`, `aGlobNeedsADiskWithAFileThatItNamesOrALinkThatItFollows`

## How it showed

Under `daybreak up`, `home/*/sales.csv` was read while an unrelated disk was at `home/phone`. Once that was unmounted, the glob got 503. 0.2.0 answered.

## Cause

[Each mount that a listing reaches is noted](disk-of-links-is-not-noted.md) if it has any file.

## Fix

A glob notes a disk only if that has a file which it names, or a link which it follows. A table that is a folder notes every disk with a file, as before.

A disk that a glob only passed over is thus one that no job has used. If it is given files and unmounted before a job reads one, it is not missed, like any unused disk where `/` is allowed.
Nothing tells that from the phone, once the disk has gone.
