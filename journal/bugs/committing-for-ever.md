# A name of over 255 bytes stayed committing

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `OutputsTest.aLocalNameIsMeasuredInBytes`, `HopelessCommitTest.soDoesANameThatCanBeNeitherWrittenNorLookedAt`

## How it showed

The job was computed, and could then neither end nor be cancelled.

## Cause

Any failed look at the key was waited out, and a name that is too long passed for a fault of the disk.

## Fix

Such a local name is refused at submission. If the store refuses both the completion and the look, yet answers about the upload, the refusal counts. It cannot be asked to show the upload open: MinIO drops the parts as it refuses the name. A store that refuses everything is still waited for, or a rotation of keys would fail jobs.
