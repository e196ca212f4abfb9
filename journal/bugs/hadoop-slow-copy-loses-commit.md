# A Hadoop catalog's slow copy replaced a committed version

- **Harm:** lost data
- **Found by:** an independent tester (a model), of the part "journal"
- **Test:** `FolderRacesTest.aHadoopCatalogsCopyThatEndsAfterTheJobReplacesNoRows`

## How it showed
A copy that took 15 s replaced the version of a job that had succeeded.

## Cause
The job only waited, for 5 s.

## Fix
After the wait, the version is repeated under the next number. A file `contested-N` is written before the rival's temporary file is deleted, so the next leader does that too.
The slow writer's own commit is then hidden, although it thinks that it has won. It writes on no condition, so nobody can tell it. The wait stays, to make that rare.
