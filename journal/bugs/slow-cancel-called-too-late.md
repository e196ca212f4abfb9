# `cancel` said that it was too late, and the script then ended as cancelled

- **Harm:** a false statement
- **Found by:** the author of [the earlier fix](cancel-reply-says-too-late.md)
- **Test:** `ScriptsInCatalogTest.theReplyToACancellationSaysHowTheScriptEnds`, `test_slow_cancel.py`

## Cause
The leader's reply waits 3 s for a statement that is committing, and then says `running`. The command took any state but `cancelled` for too late.

## Fix
The command and Python's `cancel` wait for such a script's end, which can take as long as the catalog is down. Airflow's kills and the gateway do not wait.
The API cannot say `cancelled` sooner: that state is final, and the statement may still commit, fail or end as unknown.
So it answers 503, which its callers already repeat, until the script has ended. With `wait_ms` it gives the status as it then is, which is what Daybreak's own clients ask for.
Holding the reply instead would have held 0.4.0's Airflow plugin, and its scheduler, for as long as the catalog is down. The cost is that it may now be held for its 60 s of patience.
The tests held the commit for 6 s, and now hold it until the first answer has come.
