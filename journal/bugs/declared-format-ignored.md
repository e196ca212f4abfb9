# A table's declared format was ignored

- **Harm:** lost data
- **Found by:** independent testers (models), of the manual and of public reports
- **Test:** `SparkChangesTest.aTableTakesRowsAsOneOfItsDeclaredFormat`, `AcceptedClausesTest.anOverwriteOfAHiveTableKeepsOtherDays`

## How it showed
Overwriting one day of a table that was `STORED AS PARQUET` deleted the others. With a partition column declared first, an `INSERT` swapped values. `VARCHAR(3)` took six letters.

## Cause
`USING`, `STORED AS` and `OPTIONS` were parsed and dropped, in the belief that an Iceberg table gives the same answers.

## Fix
The table records them in `daybreak.declared.*`, and statements follow `DeclaredFormat`. Tables without that record behave as before.
The author found one more shape: `CLUSTERED BY` became a bucket partition, so a dynamic overwrite kept the day's other buckets.

`CHAR(n)` is refused. Padding what is stored would be easy, but `code = 'NO'` would then miss its rows: Spark also pads the other side, which needs a type that Daybreak lacks.

## Recovery
Tried after an upgrade, on two tables of a warehouse that 0.4.0 had damaged: one `STORED AS PARQUET`, and one with the option. This brought the lost day back, and the next overwrite kept it:

```sql
CREATE OR REPLACE TABLE t STORED AS PARQUET PARTITIONED BY (day) AS SELECT * FROM t
UNION ALL SELECT * FROM t VERSION AS OF 897822604891820466 WHERE day NOT IN (SELECT day FROM t)
```

The changelog first said only "Create the table again". After `DROP` and `CREATE` the snapshot was gone, so it now warns of that.
