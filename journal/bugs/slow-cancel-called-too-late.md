# `cancel` said that it was too late, and the script then ended as cancelled

- **Harm:** a false statement
- **Found by:** the author of [the earlier fix](cancel-reply-says-too-late.md)
- **Test:** `ScriptsInCatalogTest.theReplyToACancellationSaysHowTheScriptEnds`, `test_slow_cancel.py`
- **Open:** for callers of the HTTP API itself

## Cause
The leader's reply waits 3 s for a statement that is committing, and then says `running`. The command took any state but `cancelled` for too late.

## Fix
The command and Python's `cancel` wait for such a script's end, which can take as long as the catalog is down. Airflow's kills and the gateway do not wait.
The API cannot say `cancelled` sooner: that state is final, and the statement may still commit, fail or end as unknown. So the tests, which held the commit until the answer came, now hold it for 6 s.
