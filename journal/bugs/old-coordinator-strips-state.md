# One coordinator of an older version erased grants, limits and tables' options

- **Harm:** lost data
- **Found by:** an independent tester (a model), operating
- **Test:** `StoredTest.whatIsStoredNowHasAFormatThatOlderVersionsRefuse`

## How it showed
A machine was replaced from an image that still had 0.1.0. Afterwards grants and limits were gone, a named table had lost its
options, and the operator's replaced token worked again.

## Cause
0.2.0 stored new fields under the same format number, and the decoder passes over fields that it does not know. On its empty disk
the old coordinator began a new generation, and wrote that generation's base without them.

## Fix
Everything is now stored in format 2, and format 1 is still read. 0.1.0 and 0.2.0 read the last testimony before they write
anything, and refuse it. The cost is that a pool cannot go back to either once this version has led it.
