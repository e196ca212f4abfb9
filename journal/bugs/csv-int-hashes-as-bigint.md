# In Spark's dialect, a small number of a CSV file is hashed as a `BIGINT`

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of users' answers
- **Test:** `FileMeaningsTest.sparkHashesASmallNumberOfCsvAsAnInt`, expected to fail
- **Open**

With `inferSchema`, Spark reads every row, and takes `INT` if all fit. `hash` and `xxhash64` depend on the type. Daybreak infers `BIGINT` from a sample. 0.4.0 has this too.

Two tables with the same sample, of which one ends in 3000000000, have different hashes of `1` in Spark. So no rule of the sample is right for both. These were weighed, and none was built:

| Way | Why not |
|---|---|
| `INT` if the sample fits | A late large id fails a job that works today |
| `INT` if the sample is the whole table | Every hash changes on the day that the table outgrows the sample |
| Read the table before planning | The leader would read all of every input |
