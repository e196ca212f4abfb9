# A filter missed a row that contradicts its folder in a large table

- **Harm:** wrong answer
- **Found by:** a review (by a model) of the manual's caveats
- **Test:** `UnseenSignsTest.aFilterMissesNoRowInTheWrongFolderOfALargeTable`

## How it showed

`day = 2` missed a row with that value below `day=1`, in a table of over 8,192 files or 1 GiB of text.

## Cause

Such tables were spared the check of folders that a filter rules out.

## Fix

The exception is gone. [The rules for plain files](../plain-file-rules.md) has the cost, and what is still assumed.
