# A `TIMESTAMP(0)` column keeps fractions of a second

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of users' answers
- **Test:** `CoarseTimestampsTest.aValueIsRounded`, expected to fail
- **Open**

Two times within a second are distinct in such a column, and are one in DuckDB. Iceberg has no coarser type than microseconds, and the table forgets what was declared. 0.4.0 has this too.

`b61636ca` kept the declared type as a property, and rounded what statements wrote. The next tester (a model) found that text which is compared with the column was not rounded.
So `DELETE … WHERE run_at = $ts` missed its rows, and `run_at < $ts` took those just written. That is worse, and it was undone. A fix needs the precision in the column's type within queries.
