# What is accepted, and what comes of it

Several losses of data in 0.4.0 were clauses that parsed and did nothing. So each accepted clause, option, property and setting must be followed, be known to change no row, or be refused.

The statements of `Sql.g4` were read beside their readers and binders, and so was every list of ignored names.
For queries, 52 clauses were put where a reader might drop them, and run on 0.4.0 in both dialects, on Spark 4.1 and on DuckDB. Functions' own options were not swept.
**Bold** marks what 0.4.0 ignored.

| Where | Followed | Changes no row | Refused |
|---|---|---|---|
| `CREATE TABLE` | `OR REPLACE`, **`REPLACE`**, `IF NOT EXISTS`, `LIKE`, `NOT NULL`, **also of a field**, `DEFAULT`, `PARTITIONED BY`, `CLUSTERED BY`, **`USING`, `STORED AS`**, `LOCATION` | Comments, `CLUSTER BY`, `SORTED BY` | `TEMPORARY`, a table over files, text formats, `ROW FORMAT DELIMITED`, `SERDEPROPERTIES`, `FIRST`, `AFTER` |
| Types in a declared format | **`VARCHAR(n)`, `TINYINT`, `SMALLINT`** | | **`CHAR(n)`** |
| Its `OPTIONS`. Iceberg's are properties | **`partitionOverwriteMode`** | Compression, sizes of files, `mergeSchema`, a format's own | `path`, **all others** |
| Properties | `format-version`, `gc.enabled`, the name mapping, modes of metrics, hashed names, the metadata's codec, **`write.spark.accept-any-schema`** | Any other is stored for other engines. Those of Iceberg choose files' sizes and formats, retries and isolation | `daybreak.*`, `encryption.*`, other paths for files, **`location`, `provider`, `current-snapshot-id`, `cherry-pick-snapshot-id`, `sort-order`, `identifier-fields`, `version.history.num-entries`, Delta's constraints** |
| `ALTER` | Columns, **quoted names**, partition fields, properties, `RENAME`, `DROP PARTITION` | `WRITE ORDERED BY`, `PURGE` of a partition | `REPLACE COLUMNS`, `SET NOT NULL`, a place or format, **`SET OPTIONS`, `DROP PARTITION` of a view or schema** |
| `DROP` | `IF EXISTS`, a schema's `CASCADE` and `RESTRICT` | A table's `CASCADE`. For `PURGE`, see the [manual](../docs/catalog.md#defining) | `TEMPORARY TABLE` and `TEMPORARY VIEW` |
| Views and schemas | Lists of columns, properties, a schema's `LOCATION`, **a view's types** | Comments, `OPTIONS` | **A table's clauses, a view's default catalog**, another dialect |
| Functions | Defaults, `RETURNS` | `DETERMINISTIC`, `CONTAINS SQL`, `READS SQL DATA` | Java, **another `LANGUAGE`, `NOT NULL`** |
| `INSERT`, `MERGE` | `PARTITION`, lists, `BY NAME`, `REPLACE WHERE`, `BY SOURCE`, **stars**, `WITH SCHEMA EVOLUTION` | | `IF NOT EXISTS`, **an evolution that rounds** |
| `DIRECTORY` | `header`, the options of `to_csv` and `to_json` | Parquet's compression | `LOCAL`, other clauses, compressed text, **two paths, a `header` that is no truth value** |
| `CALL` | `older_than`, `retain_last`, `snapshot_ids`, `where`, `sort_order`, the options that choose files | Those for sizes and concurrency, `clean_expired_metadata` | Other procedures and options, **another catalog, a number as a time** |
| Upkeep | `CACHE TABLE … AS`, as a view | `CACHE`, `UNCACHE`, `REFRESH`, `ANALYZE`, a repair with nothing to load | **A repair with folders to load, `REFRESH MATERIALIZED VIEW`, a swallowed statement**, `ADD JAR` |
| Spark's settings | ANSI mode, the zone, repeated keys, the overwrite mode, the assignment policy | `SparkSettings.ONLY_TUNE`, and a value that Daybreak behaves by. Names outside `spark.sql`, `spark.wap` and `spark.datasource` are variables | All others, **`TIMESTAMP_MILLIS`, Delta's `autoMerge`** |
| DuckDB's settings | | Threads, memory, scratch, progress and caches | All others |
| Queries | All that is not in the next columns | Hints, `DISTRIBUTE BY`, `MATERIALIZED`, a length in a cast to text, an order or `RESPECT NULLS` in `sum` | A call's clauses on a function that has none, **`RESPECT NULLS` in DuckDB's `any_value`** |
| A table's `--option`, a night's file | Their keys | | Unknown keys |

## What is still lenient

Spark rejects these, so no script of Spark's has them. Daybreak runs them in their plain sense.

- `EXTERNAL` with no `LOCATION`, `DROP PARTITION` of one that is missing, and a second `CREATE TEMPORARY FUNCTION` without `OR REPLACE`.
- A table's clauses on a temporary view.
- A cast of a nullable field to one that is `NOT NULL`. Only a table checks that.

Tokens that are checked only by the grammar were the common cause. A check that every token of a parse tree has been read would find new ones, but ANTLR's accessors do not record that.
