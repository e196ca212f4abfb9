# The name of an imported file was believed

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of the part "manual"
- **Test:** `IcebergLayoutTest.theNameOfAFileThatNoJobOfTheTableWroteSaysNothing`

## How it showed
Files were converted under their names and imported. A lookup then missed rows, and a grouping gave a key twice.

## Cause
Any name of the right form was taken to tell the file's keys.

## Fix
Only a file in a folder directly below the table's own `data` is believed.
