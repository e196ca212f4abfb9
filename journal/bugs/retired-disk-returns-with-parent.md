# A disk that is retired while its parent has another name blocks its table

- **Harm:** a job fails for no fault of its own
- **Found by:** an independent tester (a model), the fixes to shared disks and Airflow
- **Test:** `SharedDisksTest.aDiskThatIsRetiredWhileItsParentHasAnotherNameStaysRetired`

## How it showed

After `mv a b; umount b/m; rmdir b/m; mv b a`, jobs on a table with files only on its disks got 503 until `disks` was deleted.
So did jobs under `daybreak up`, if a plain folder had been made at `b/m` before the last rename.

## Cause

[The note of `a/m` comes back with its parent](renamed-parent-forgets-disk.md), and nothing ties it to the removal of `b/m`. Below a folder with no file of its own, a note is dropped only by a process
that has had that mount point, which this one forgot when the note went away.

## What 0.3.0 did

It had no fix. To bring a note back only if its mount point exists mends just the first form. To drop it when its mount point is removed under another name would mend both,
but a note that is wrongly dropped loses data. The fix that caused this stays, since its bug was worse than a refusal.

## Fix

[The operator marks disks](../disk-markers.md). `daybreak disk forget` deletes the marker beside the mount point, whatever its parent is called.
