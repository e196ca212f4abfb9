# In Spark's dialect, `hour` refused a CSV file's time of day

- **Harm:** unjust failure
- **Found by:** an independent tester (a model), of users' answers
- **Test:** `SparkFileTimesTest`

`19:30:00` is inferred as a `TIME`, which `hour`, `minute` and `second` now take.

Spark 4.1 infers a timestamp on the day of the run, so uses that would show that day are still refused. Reading the column as text was tried: `hour` refused that too, and `concat` would have differed from Spark in silence.
