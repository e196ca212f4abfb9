# Two files with one version's number lost a succeeded job's rows

- **Harm:** lost data
- **Found by:** an independent tester (a model), leads
- **Test:** `IcebergFolderTest.twoVersionsOfOneNumberAreRefused`

## How it showed

Another engine switched to gzip and wrote `v3.gz.metadata.json` beside the job's `v3.metadata.json`. The next job built
on the other one.

## Cause

The first that was listed counted.

## Fix

The table is refused, with both names. Either file has a commit that its writer was told of, so neither can be chosen in
silence.
