# A container's bare mount point passes for an empty disk

- **Harm:** lost data
- **Found by:** the author of the fix of `container-remount`, by reasoning
- **Test:** `KnownDisksTest.aContainersBareMountPointDoesNotPassForAnEmptyDisk`, `anEmptyVolumeWithinAnotherDoesNotPassForADiskThatIsMountedFurtherUp`
- **Open:** no sign was found that tells the two apart

## How it showed

On real processes, a pool noted an empty bind mount, and started again with another empty folder bound there. An output succeeded in that folder, and the first was then refused.

## Cause

An empty mount may itself have been the bare mount point, so any other on as many layers replaces it. One with stray files, or within a volume at that disk's own mount point, also replaces [a disk further up](empty-volume-replaces-disk-further-up.md).

## Fix

None was built, since two empty bind mounts look alike. To believe the first would refuse the real disk whenever the bare one is seen first, and send every output to the node that lacks it.
A mark that the pool writes would land on the bare one just the same. The operator would have to name the disk, which is a new setting.
