# Deleted rows returned where a lake table's log could not be read

- **Harm:** wrong answer
- **Found by:** a review (by a model) of the manual's caveats
- **Test:** `TableLogsTest.aLogThatAloneIsClosedCountsUnlessTheFormatIsDeclared`, `aPartitionIsRefusedIfItsTablesTopFolderIsClosed`

## How it showed

With `_delta_log` closed to the pool, the files of every version were read as one plain table.

## Cause

A look that was refused counted as one that found nothing.

## Fix

A closed log refuses the files that it could describe, until their format is declared. [The rules for plain files](../plain-file-rules.md) says which those are.
