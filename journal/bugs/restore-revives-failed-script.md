# A script that had failed runs on after a restore

- **Harm:** lost data
- **Found by:** an independent tester (a model), of the fixes of trails
- **Test:** `ScriptRunTest.aScriptThatHasFailedSinceTheBackupDropsNothing`

## How it showed

`SELECT * FROM u; DROP TABLE t` waited in a backup, and then failed for lack of `u`. Its user made `u`, and added rows to `t`. After the restore the script succeeded, and dropped `t`. So it does in 0.4.0.

## Cause

By reading: its [trail](../trails.md) has a turn that the log lacks, but no change. That only asks each name for proof that no statement has acted on it, and none has.

To end a script whose trail has a forgotten end would mend it. A turn's announcement does not yet say whether it is an end.

## Fix, after 0.5.0

[One mark](../one-mark.md) replaced trails. A restore ends every unfinished job.
