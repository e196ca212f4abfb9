# A script that was sent again after a restore erased its own rows

- **Harm:** lost data
- **Found by:** an independent tester (a model), checking the fixes to restores
- **Test:** `bench/known_issues/cases/resent-script-erases-its-rows.py`
- **Open:** no fix has been tried yet

A key is recorded only by statements that write rows, and each asks only for its own. So `CREATE OR REPLACE TABLE t (…)` runs again, and the `INSERT` after it is refused.
The next thing to try is to ask all of a script's tables for any of its keys, before its first statement.
