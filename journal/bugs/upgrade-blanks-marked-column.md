# A job that waited during the upgrade gave nulls for a column with a byte-order mark in its name

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the operator's tools
- **Test:** `MarkedNamesTest`

## How it showed

0.2.0 pinned a CSV file whose header had a second or quoted mark, or a JSON key with one. After the upgrade the job succeeded, with the whole column null.
Either version alone gave the values.

## Cause

[The fix for such marks](mark-in-a-name.md) takes them out of a file's names. The job's saved schema still had them, so the scan found no such column.

## Fix

A text scan also matches a schema's name without its marks, and without the spaces or quotes that a mark hid. If the schema has both spellings, each gets the values of every file.
