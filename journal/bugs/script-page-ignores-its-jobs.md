# A script's page showed little of what its jobs did

- **Harm:** false statement
- **Found by:** an independent tester (a model), trying the web UI of 0.4.0
- **Test:** `test_ui.py`, `ReportsTest.theStatementBeforeWhichAScriptWasCancelledHasNotRun`

## How it showed

A script that waited for 24 of its 39 s showed no wait, and none showed a lost worker. A running script counted as two jobs. Only the last insert of a statement had a link,
a statement's page had no way back, and one that never began was shown as cancelled.

## Cause

Reports took a script and its statements for unrelated jobs, and a script's own profile has no stages.

## Fix

A script's detail adds up its jobs' waits and losses, and names the statement that ran longest. Counts leave statements out.
Taking the state from a statement that never began contradicted the script's reason, as the check of the promises found. It stays cancelled, with no start, which the page shows as not run.
