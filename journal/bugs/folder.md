# A partition folder overrode other values in its file

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0; the declared column by the tester of connectors
- **Test:** `MisreadTextTest.aFolderOverridesNoOtherValue`, `aFolderIsNotRounded`

## How it showed

`AB` was counted under `code=ab`, 1.10 under `version=1.1`, and 1 under `v=1.4`. `k=1.4` in a column that was declared INTEGER was 1.

## Cause

Values were compared without regard to case, and folders were read by a cast that rounds.

## Fix

Text must be equal, and a folder must be exactly a value of the type. `rate=2.5` may still hold 2.50, unless the file has both spellings or the column is named for versions.
