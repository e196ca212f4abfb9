# After two restores, a script's current statement acted again

- **Harm:** doubled rows
- **Found by:** an independent tester (a model), checking the fixes to restores
- **Test:** `ScriptRunTest.aSecondRestoreDoesNotRepeatWhatTheFirstRanUnderAnotherId`, `RestoredJobTest.aStatementIsNotRepeatedAfterItsReceiptHasBeenPushedOut`

## How it showed
An older backup was restored, and the statement ran under a new id. Then a newer one was, whose log had that statement under way.

## Cause
An inherited turn acted before any look. Only a table's last 100 receipts stopped it.

## Fix
A script and its jobs read their [trail](../trails.md) before an inherited turn acts. The earlier test called the table's commit alone, which cannot know; its successor goes through a leader.
