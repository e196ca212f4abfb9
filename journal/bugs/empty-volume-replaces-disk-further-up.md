# A container's empty volume passed for a disk that is mounted further up

- **Harm:** lost data
- **Found by:** an independent tester (a model), trying the fixes to shared disks
- **Test:** `KnownDisksTest.anEmptyVolumeDoesNotPassForAFolderOnADiskThatIsMountedFurtherUp`

## How it showed

The disk was at `data`, and `data/lake` was allowed. One machine had an empty folder bound at `data/lake`. When it led, an output succeeded there, and the others were then refused the real disk.

## Cause

Any mount further down passed for a new disk.

## Fix

Where the noted folder had files and lay on a mounted disk, the new mount must show a file too. On real processes that machine now hands over.

To refuse it even with files was not built: stray files below a bare mount point may have been noted first, and the node that lacks the disk would then be the only one believed.
For that reason a folder on the root file system is still replaced by an empty disk. [A volume with stray files still passes](bare-volume-passes-for-empty-disk.md).

The rule [refused a real, empty disk](stray-file-passes-for-empty-disk.md), and now holds only on a node that has no mount where the noted disk was.
