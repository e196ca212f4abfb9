# An overwrite left a sound table that was then refused

- **Harm:** misleads
- **Found by:** an independent tester (a model), of the fixes to stores and tables
- **Test:** `IcebergDamageTest.aTableThatOnceListedAFileTwiceOutlastsAnOverwrite`

## How it showed

A table listed one file twice in a manifest. After an overwrite, every job on it failed as `BAD_DATA`, while Spark read it. The fix for cut lists had brought this in.

## Cause

Iceberg's library counts such a file's removal once, so `total-data-files` stays too high. The check for a cut list believed that total.

## Fix

An excess is accepted if `deleted-duplicate-files` or the parent's own excess explains it. If the parent has expired, the list is refused only if it is empty or ends with a full block, where alone a writer begins another. A commit checks its own snapshot by the same rule. It costs one more read of a list, for such tables only. A miscounted table with no history and such a list is still refused; the totals are not corrected.
