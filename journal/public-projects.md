# Two public projects, beside Spark

On 0.5.0, 2 of one public project's 157 table definitions ran. The aim was that 80% of two projects' definitions and jobs run and agree with Spark, with only paths and parameters changed. None of their text is here, nor the program that ran them.

## Method

The projects are Wikimedia's `analytics-refinery` at 866dbf86, and the offline warehouse of `lhq-123/Spark-Flink-DataWarehouse` at 2ec640a, a shop in five layers of Hive tables.

Spark 4.1.4, with a Hive metastore and Iceberg, ran each definition and wrote 150 generated rows into its table. Values were drawn from the constants that the jobs compare each column with.
A pool got a copy of those files. Each job then ran in both, and every table or folder that it writes was compared. A job is a file in the first project, and a distinct statement in the second.

ANSI mode was off, as it is for both projects. Iceberg locations were the warehouse's own. Eight tables that the first project reads but does not define, or defines for one period only, got stand-ins, and so did one whose definition lacks a comma. Jobs that load Cassandra wrote plain tables.

| | Refinery: definitions | Jobs | Shop: definitions | Jobs |
|---|--:|--:|--:|--:|
| All | 156 | 193 | 92 | 171 |
| Load a jar | | 16 | | |
| Fail in Spark | 2 | 34 | | 30 |
| Left to compare | 154 | 143 | 92 | 141 |
| Ran and agreed | 152 | 142 | 92 | 141 |
| Of those, wrote no row that was not there | | 52 | | 49 |

The last row is weak evidence: generated rows did not pass those jobs' filters and joins, or an earlier job had written the same rows. Counting every job that needs no jar, also those that fail in Spark, 80% and 82% agreed.

Spark's failures are mostly inputs that the project does not define (refinery), and Hive's own rules, such as `from_utc_timestamp` of a number, or overwriting a table that the query reads (shop).

At f1a52688 both projects were run again, on both engines, and the last four rows came out the same.

## What still differs

| Cause | Count |
|---|--:|
| `avro.schema.literal` in place of columns | 2 definitions |
| An array in the order of an `ORDER BY` with ties | 1 job |
| Jars, as above | 16 jobs |

`LOAD DATA`, by which the shop fills its first layer, is refused. Its one statement outside a shell function fails in Spark too, for lack of its input, so the table above does not show this.

## What the first runs found

| Finding | Count | Now |
|---|--:|---|
| `ROW FORMAT DELIMITED` beside `STORED AS ORC`. Hive passes over it, and Spark refuses it, so Spark got those definitions without it | 5 definitions, and the jobs on them | Taken |
| `reflect('java.net.URLDecoder', 'decode', …)` | 3 jobs | Read as `url_decode` |
| Spark ignores `NULL DEFINED AS ''`, and wrote `\N` | 15 definitions | Followed as in Hive. Spark's tables were given the SerDe property that Hive stores |
| Spark's reader of Hive's Avro tables gives the null partition as the text `__HIVE_DEFAULT_PARTITION__` | 24 definitions | Null here, as in Spark's other readers. The comparison takes the two alike |

Spark's Hive 2.3 lacks `serde2.JsonSerDe`, so it got HCatalog's. Long comments were cut for its metastore.
