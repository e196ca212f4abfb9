# A coordinator deleted other programs' files, and another coordinator's live log

- **Harm:** lost data
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `JoiningTest.aFolderIsOneCoordinatorsAndKeepsOthersFiles`, `JoiningTest.aPoolWithOtherCredentialsTakesNeitherTheStateNorADisk`

## How it showed
A stranger's file in `DIR/raft` was deleted at the first start. A second coordinator on a live one's `--dir` deleted that one's
log.

## Cause
Everything in `raft` but the current generation was deleted, whatever its name, and the folder had no lock.

## Fix
The folder is locked before anything is written, by the code that workers use. Only folders named `NUMBER-UUID` with a lower
number are deleted. A folder is refused if its note names another coordinator of the list, or if its Raft group does not derive
from this pool's secret, which also holds for disks of older versions. A folder that cannot be listed no longer counts as empty.
