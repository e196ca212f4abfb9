# Keys that were refused for a moment let a Delta table be read as plain files

- **Harm:** wrong answer
- **Found by:** the author of the fix, by reading
- **Test:** `TableLogsTest.keysThatAreRefusedForAMomentHideNoLog`, `S3FaultsTest.refusedKeysAreNotTakenForALookThatAPolicyDenies`

## How it showed
In a scripted store, the folder was listed, the keys were refused during the look for a log above it, and the files were read.

## Cause
Looks that a policy may deny took any refusal for that: the search for logs, the files beside an input, the room for an output, a table's hint, and an object's versions.

## Fix
They all ask `StoreException.refusesTheCall`, which is false for refused keys. The failure then goes on as any other of the keys does.
