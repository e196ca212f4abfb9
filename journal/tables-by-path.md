# Tables that a statement defines by their paths

Of 18 public pipelines, 12 named files in SQL or through Spark's reader, and Daybreak took files only from `--table`.

## One node, and the usual pin

`Source.Files` holds a format, paths, options and a schema. `FileTables` makes a `TableSpec` of it, which is granted, listed and pinned like any other. Its name in the plan is the path and a digest of the rest,
so two mentions share a listing. Putting the whole definition in the name was weighed, since no map would then have to travel. Every scan and message would have carried the schema.

## Bad records

The plan was a second converter of cells, with Spark's rules for each type. `from_csv` and `from_json` turned out to have all of them already, with modes and the corrupt column, and to be checked against Spark.
So a table with such options is read as lines, which go through those kernels (`SparkRecords`). Without them it takes the usual readers, which decode late and box nothing.

Binding the kernels in SQL, over a scan of lines, would have been shorter. An error could then not name its line.

Spark judges a record only by the columns that its plan reads, so `count(*)` under `DROPMALFORMED` counts bad records. That was at first not copied, so that a check and a load would see the same rows. [It now is](judged-columns.md).

Types from a sample would set a late `2.5` aside, where Spark infers a wider type. So beside a mode, types come from every line, and over 1 GiB the columns must be declared. CSV at first still took a sample there, which nulled such a value.
Failing only on well-formed misfits would have lifted that limit, but a late key would then be lost in silence.

## Inference

JSON first had two: that of `--table`, which keeps an object with no keys as text, and Spark's own, beside a mode. Spark's now serves both, unless a large table is sampled. There a column on which the two would differ is refused.

Building a type for each line is slow, and a DataFrame must read every line of any size. So a line is first stripped of its values (`JsonSkeletons`). The leader types only the skeletons that it has not seen.
A DataFrame runs a job that takes the distinct skeletons, and then their distinct leaves, since 20 optional keys can give a million skeletons but only 20 leaves.
That pass has its price. On 2.4 million lines with eight optional keys, on a busy machine, it takes 3.4 s of CPU, where the sample took 0.1. A query of three columns then took 5.0 s against 2.8, since a reader of lines builds every column to judge it.
Inferred columns fit every line, so under `PERMISSIVE` only the wanted ones are built: 2.8 s.

Spark takes a CSV table's header from the first piece that it reads, which is of the largest file, and infers from every line that differs from it. Headers in another order thus make strings, and swap the columns. Refusing them would have needed each file's first line at every pin, so Spark's answer is given.

All 315 pairs of 15 Parquet types and 21 declared types were put to both engines. They agree but for 18, in which Spark takes a date's days, a timestamp's microseconds or a decimal's digits for another type. Those are refused.

## External tables are views

A new kind of catalog entry would have needed its own creation, drop and receipts, in a warehouse and in REST. A view has those, with their tests. Its text is the rest of the `CREATE TABLE`. The cost is that Spark cannot read it through a shared catalog.

## ORC and Avro

Both libraries give Java values, of which `ValueColumn` makes columns, only for the rows that earlier filters have left. ORC's needs Hadoop's `FileSystem` and `Configuration`, which are 50 MB of jars, for one method, `open`.
Avro's reader takes a file that is cut short for one that has ended, so the last mark is compared with the file's size. In an Iceberg table their fields go by ids. For deletes, ORC's reader tells a row's position, and for Avro the counts of the earlier blocks are added up.

## Delta Lake

Delta Kernel replays the log, over one listing of the folder (`DeltaFolder`). Its own reader of data was not used: the result is put in the form of an Iceberg snapshot, so the usual scan reads the files.
Partition values and renamed columns were there already, and Iceberg's deletion vectors are Delta's, byte for byte. Only one thing was new: without `id` mapping, a file's own field ids must be ignored.

Kernel's reader of checkpoints brings `parquet-hadoop` and `snappy-java`.

## Beside Spark

Twenty small cases of options, quoting, types and folders were put to Spark 4.1.4. Three gave other rows, since the quick readers kept rules of `--table`: a space before a quote, a JSON key in another case,
and a file beside partition folders. The first two now follow Spark. The third is refused, since Spark drops that file's rows. Seconds since 1970 as a JSON `TIMESTAMP` still need a `mode`.

## Speed

`python3 bench/compare_formats.py --rows 10000000 --cores 8`, at c4d6341f, on local files that Spark 4.1.4 wrote. Four such runs shared the formats and a quiet 32-core AMD EPYC, each on its own cores, for three rounds.
Each cell has Spark's seconds and then Daybreak's, as the median of the rounds' medians of three warm runs. The answers agreed. Only Daybreak's time includes defining the view.

| Format | All flat columns | Two columns | A narrow range | Nested |
|---|---|---|---|---|
| Parquet | 1.66, 0.50 | 0.47, 0.23 | 0.19, 0.16 | 0.87, 0.75 |
| ORC | 1.68, 0.62 | 0.43, 0.29 | 0.17, 0.16 | 0.82, 0.67 |
| Avro | 2.51, 1.02 | 1.61, 0.82 | 1.15, 0.75 | 1.92, 1.19 |
| Delta | 1.73, 0.35 | 0.51, 0.17 | 0.28, 0.15 | 0.90, 0.64 |
| CSV | 5.94, 1.72 | 2.75, 0.72 | 2.00, 0.71 | |
| JSON | 6.52, 2.92 | 3.26, 1.74 | 1.84, 1.43 | 4.02, 1.74 |
| Text | 0.68, 0.32 | | | |

Daybreak was faster in 71 of the rounds' 72 pairs, and took less CPU time in all. It lost ORC's narrow range once, by 0.20 s to 0.17. A query that short is mostly the logging of its job.

At d291ede0 it had been 10 to 60 ms slower in the narrow ranges of Parquet, ORC and Avro. Two things changed.

- The benchmark made a new client for each query, which spent 35 ms on loading certificates, while Spark kept its session. That was a fault of the measurement.
- Avro's values are decoded in place (`AvroBlock`). A first try, which still took numbers a byte at a time, gained a tenth: their mixed lengths defeat the prediction of branches. Taking eight bytes at once cut the narrow range's CPU time from 4.5 s to 3.2, on a busy machine.

## The advice for what is refused

Spark 4.1.2 made eleven tables in a Hive metastore, and the output of `SHOW CREATE TABLE` was run on a pool. The first advice, to do just that, failed for four. For a managed table it has no `LOCATION`, so an empty table was made. For Hive's text it says `USING text`, unless it is asked `AS SERDE`.
With both mended, all eleven give Spark's rows. So does a Derby table that Spark exported over JDBC, and a Delta table that was copied and then changed. Glue itself was not tried.

## Statements in other shapes

82 steps, as pipelines write them, were put to both engines: vendors' CSV, nested events in partition folders, external tables, exports and Delta. None gave other rows. At first 40 differed, all by a refusal, and now 27 do.
The options that were added are `enforceSchema`, `wholetext`, `primitivesAsString`, `dropFieldIfAllNull`, those that only tune a writer, and defaults that are spelt out.

| Still refused | Why |
|---|---|
| `ignoreCorruptFiles` | Spark keeps the rows that it had read of such a file, so its answer depends on its batches |
| Of an external table: several inserts in one statement, `IF NOT EXISTS` in one, dropping a partition that has files, `SET LOCATION`, `LIKE`, `CHAR`, `DEFAULT` | Not built. A drop would need a list of hidden partitions |
| Writing Avro, Delta, another encoding, a `LOCAL` directory or a view of files; `binaryFile`, `row_index`, `WITH (…)` after a path, and five rare options or settings | Not built |
| `""` within quotes, while the escape is a backslash | Spark keeps the quotes as text. It is a bad record unless a mode is given |
