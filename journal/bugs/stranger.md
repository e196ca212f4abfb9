# A file that shared no column with its table added rows of nulls

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `MisreadTextTest.aFileThatSharesNoColumnAddsNoRows`

## How it showed

An error page, a part with another delimiter, or one with none of the declared columns was read as rows of nulls.

## Cause

Only the table as a whole had to have a declared column.

## Fix

`SchemaGroups` groups the examined files by shared columns, and a CSV file outside the group is refused. A scan refuses a header that names none of the columns. JSON and Parquet files may still be disjoint: they do not parse by accident.
