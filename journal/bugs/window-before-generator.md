# A window beside `explode` counted the rows before it

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of Spark's dialect in 0.4.0
- **Test:** `SparkScriptsTest`, "A generator runs before the windows"

## How it showed

`SELECT id, explode(a), count(*) OVER (PARTITION BY id)` gave 1 for 3. The items of `explode(sort_array(collect_list(x)))` also lost their order.

## Cause

Generators always came after windows, where Spark puts them only in a SELECT that aggregates. Such a SELECT dropped all order, also that of a later generator.

## Fix

A generator comes first unless it waits for a grouping or a window. A grouping drops only the order that it was given.
Rows that tie in a window's ORDER BY still break on their columns, and not on the array's order, as they happen to in Spark.
