# `SHOW PARTITIONS` and `SHOW … LIKE` differed from Spark's

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of the connectors
- **Test:** `SparkChangesTest` with `spark/formats.txt`

## How it showed
They gave `city=New+York`, `city=null` for null, and no table for `sales_[0-9]+`.

## Cause
A partition was Iceberg's path, and only `*` and `|` were special in a pattern.

## Fix
A partition has Hive's spelling, with times in UTC. A pattern with any other mark goes through the kernel of `RLIKE`, whose cost is bounded.
