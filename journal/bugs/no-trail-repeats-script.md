# A script whose trail lacks its first run erases newer rows after a restore

- **Harm:** lost data
- **Found by:** the author of the fix
- **Test:** `ScriptRunTest.aForgottenScriptThatHadNoTrailDropsNoNewerTable`, `ScriptRunTest.anIdleDropWhoseAnnouncementWasLostDropsNoNewerTable`, expected to fail
- **Open**

## How it showed

A forgotten script that is sent again under its key drops a newer table. So does a restored `DROP TABLE IF EXISTS` that had found none.

## Cause

Only the [trail](../trails.md) tells of the first run. There is none under 0.4.0, or if both places refuse it. And a turn with no effect goes on though its write to the trail has failed.

## Fix

None was tried.
