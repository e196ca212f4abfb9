# Each job on a table of many disks took minutes to submit

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the fixes to shared disks
- **Test:** `KnownDisksTest.theTableOfMountsIsNotReadForEachDiskBelowATable`

## How it showed

Under `daybreak up`, a count over 400 mounts of one file each took 11 s, and 8 s the second time. With 1,600 it took 99 s and 123 s, where 0.2.0 took 2 s and 1 s. These are single runs on a loaded machine.

## Cause

Each look at a disk read the whole table of mounts, about eight times a disk for one job. At its first use each disk also had a write of `disks` to itself.

## Fix

A pass looks at all its folders, and then reads the table once. The table comes last, since a look can make an automounter add to it. New disks are noted in one write. With 1,600, the two jobs take 5 s and 2 s.

To keep the parsed table was the first idea, but the kernel's 7 ms for each read would have stayed. Disks below an allowed folder other than `/` are still noted one by one, in the background.
