# A CSV row's hash differed from that of its copy in a table

- **Harm:** lost data
- **Found by:** an independent tester (a model), of plain use
- **Test:** `HashedCopiesTest`. Both of its cases fail without the fix

## How it showed

A table was created from a CSV file. Deleting the rows whose `xxhash64` was not among the file's deleted them all, and inserting the new ones doubled them. Spark and 0.4.0 change nothing. No release had it.

## Cause

[An earlier fix](csv-int-hashes-as-bigint.md) hashed the file's small numbers as `INT`, and left their type, and so the copy's, `BIGINT`.

## Fix

That fix is undone: a hash depends on the value and its type alone. It costs the agreement with Spark's hashes of such a column, which is a known issue again.
Storing an `INT` was not tried, since a table's types are settled before its input is read.
