# A write had the clock of the declaration before it

- **Harm:** lost data
- **Found by:** an independent tester (a model), trying the fixes to SQL
- **Test:** `test_scripts.py`, `test_a_write_has_a_later_clock…`

After `DECLARE started = now()`, an `INSERT` of `now()` wrote that same time. So a `DELETE` of `ts <= started` took the new rows.

Statements that only change the session are bound in one turn with the next write, at one reading of the clock. Each now gets a microsecond more than the one before.
