# A URL with one slash was written to a local folder

- **Harm:** lost data
- **Found by:** an independent tester (a model), commits
- **Test:** `OutputsTest.aUrlThatHasLostASlashIsNoPath`

## How it showed

`s3:/lake/x.csv` succeeded in `./s3:/lake`.

## Cause

Whatever lacked `://` was a path.

## Fix

A relative path that begins with a scheme is refused, as is such a `state`. `./` before it names the local folder.
