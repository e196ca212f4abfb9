# A file's name that is not UTF-8 was reported as a replaced input

- **Harm:** misleads
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `TableLogsTest.aNameThatIsNotUtf8IsGivenAsTheCause`

## How it showed

The job failed with "replaced or deleted … Submit the job again", every time.

## Cause

Java lists such bytes as U+FFFD, and that spelling opens no file.

## Fix

`Tables` refuses the table as it is pinned, and says to rename the file. Hidden files, and those that a glob leaves out, do not count.
