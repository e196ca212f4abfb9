# A glob needed a disk that gave it no file

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the fixes to shared disks
- **Test:** `SharedDisksTest.aGlobDoesNotNeedADiskThatGaveItNoFile`

## How it showed

Under `daybreak up`, `home/*/sales.csv` was read while an unrelated disk was at `home/phone`. Once that was unmounted, the glob got 503. 0.2.0 answered.

## Cause

[Each mount that a listing reaches is noted](disk-of-links-is-not-noted.md) if it has any file.

## What 0.3.0 did

In 5808d636 a glob noted a disk only if that had a file which it named, or a link which it followed. That was taken back.
A disk that a glob had only passed over could then be given files and be unmounted, and its rows were missing with no error. Once the disk has gone,
nothing tells that from the phone, and a refusal that says what to do is the lesser harm.

## Fix

[The operator marks disks](../disk-markers.md). An unmarked disk that a glob only passes over is neither refused nor missed. It is refused once it has a file that the glob names.
