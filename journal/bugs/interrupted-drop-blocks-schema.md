# An interrupted drop blocked its name and its schema

- **Harm:** hang, and files left behind
- **Found by:** an independent tester (a model), of the part "deletions"
- **Test:** `FolderRacesTest.aLookAtAnUnfinishedDropReadsFewVersions`, `aDropDeletesItsFilesThoughANewTableHasComeFirst`, `noHintOutlivesItsTable`

## How it showed
After one lost reply, every look at a dropped table with a long history failed as `LIMIT_EXCEEDED`. A drop that a creation overtook deleted no file, and a hint could outlive its table.

## Cause
Once the mark was there, a look read and kept every old version. And a drop found its tombstone only while that was the highest version.

## Fix
A look stops at a marked tombstone, unless the lowest or the hinted version is another table's. A drop finds its tombstone by its mark. It looks again at the end, as does the writer of a first hint.
