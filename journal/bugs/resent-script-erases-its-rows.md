# A script that was sent again after a restore erased its own rows

- **Harm:** lost data
- **Found by:** an independent tester (a model), checking the fixes to restores
- **Test:** `bench/known_issues/cases/resent-script-erases-its-rows.py`, `ScriptRunTest.aForgottenScriptDoesNotRunAgainUnderItsKey`

## Cause
A key was recorded only by statements that write rows, and each asked only for its own. So `CREATE OR REPLACE TABLE t (…)` ran again, and the `INSERT` after it was refused.

## Fix
Runs under one key share the folder of their [trails](../trails.md). Before its first statement a script lists that, and ends as `OUTCOME_UNKNOWN` if another run has announced anything.
Asking the script's tables was not built: a dropped table, a view and a schema keep no key. A first run under 0.4.0 has left no trail, and is not found.
