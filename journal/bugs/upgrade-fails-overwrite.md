# A local `--overwrite` job from 0.1.0 failed as `OUTPUT_EXISTS`

- **Harm:** misleads
- **Found by:** an independent tester (a model), operator
- **Test:** `UpgradeTest.aFileThatTheFirstVersionWasToReplaceIsReplacedByAnotherUpload`

## How it showed
If its upload was dropped after the upgrade, it said that another writer had put an object there. Since jobs start over after an
upgrade, every one that was uploading would have.

## Cause
A local file's ETag has had another form since 0.2.0, and after a drop the leader compared it with the logged one as text.

## Fix
The file is reported under the logged ETag if 0.1.0 would have given it that.
