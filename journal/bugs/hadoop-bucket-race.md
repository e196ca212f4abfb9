# In a bucket, Hadoop's copy replaced a version that a job had committed

- **Harm:** lost data
- **Found by:** an independent tester (a model), in a review of 0.3.0
- **Test:** `IcebergTablesTest.aCopyOverTheJobsVersionLosesNoRows`

## How it showed
By reading: a Hadoop catalog saw that a number was free, a job took it and succeeded, and the catalog's copy then replaced the job's version.

## Cause
[The fence for local folders](hadoop-local-race.md) was not used in buckets, since deleting a copy's source does not stop a copy that has begun.

## Fix
That writer deletes its temporary file only after the copy. So a look that lists no such file reads what will stay, in a bucket too. A job that finds one waits 5 s and looks again.
If it is still there, its writer is slow or dead: the job deletes it, waits another 5 s, and looks again. That last wait is an assumption of the store. The test plays the writer's requests, and Spark was not run.

Refusing such tables would have stopped pools that take turns with Spark. Waiting for the file to go, with no limit, would let one dead writer hold up every job.
