# A `TIMESTAMP(0)` column kept fractions of a second

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of users' answers
- **Test:** `CoarseTimestampsTest`

Two times within a second were distinct in such a column, and are one in DuckDB. Iceberg has no coarser type than microseconds, and the table forgot what was declared. 0.4.0 has this too.

The declared type is now a property of the table, as `VARCHAR(n)` is, and statements round what they write. Refusing the type would have broken scripts that work.
It holds for a column that `CREATE TABLE` or `ALTER TABLE` lists, and not for a nested field, a column of `CREATE TABLE AS`, or rows that are there already.
