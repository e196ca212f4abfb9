# Hive's JDBC driver cannot read a date before year 0

- **Harm:** unjust failure
- **Found by:** an independent tester (a model)
- **Test:** `test_gateway.py`, `test_every_date_arrives_as_spark_prints_it`; and `test_hives_jdbc_driver_reads_an_ancient_date`, expected to fail
- **Open:** as `jdbc-cannot-read-bc-date`

## How it showed

`getObject` failed on `0045-03-15 (BC)`.

## Cause

The gateway passed on the form that CSV has, which is DuckDB's. But the driver also parses every value of a `DATE` column with `java.sql.Date.valueOf`, even for `getString`.

## Fix

Dates now arrive with a sign, as `-0044-03-15` and `+10000-01-01`, which mends PyHive. The driver, 4.1.0, fails on that form too.
`valueOf` takes the four characters before the first hyphen for the year, so no text gives it a negative one, from any server.
To call the column `STRING` would need the whole result before its schema, and make a type depend on values. So that part stays open.
