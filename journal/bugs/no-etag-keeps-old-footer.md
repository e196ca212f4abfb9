# A file with no ETag that was written twice in a second kept its old footer

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), checking the journal of 0.4.0
- **Test:** `MissingEtagTest.aFileThatIsWrittenAfterItsPinHasAnotherVersion`

## How it showed

A later job counted 0 of 10 rows.

## Cause

[Such a file's version](file-without-etag-is-not-pinned.md) is its time in whole seconds, and footers are remembered by version.

## Fix

A pin waits a second between listing such files and reading them, so their second is over. The store's clock may differ, so it waits if any is under 16 minutes old.
