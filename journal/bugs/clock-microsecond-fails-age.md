# A statement's clock had microseconds, which Parquet's interval lacks

- **Harm:** unjust failure
- **Found by:** an independent tester (a model), of plain use
- **Test:** `test_scripts.py`, `test_a_write_has_a_later_clock_than_the_declaration_before_it`

## How it showed

After a `USE`, writing `now() - ts` to Parquet always failed. No release had it.

## Cause

[An earlier fix](statements-share-a-clock.md) added a microsecond for each statement of a turn.

## Fix

The clock moves by a millisecond, and only after a statement that changed a variable or a definition, which alone can keep it.
Binding waits that millisecond, so that no statement's clock is ahead of the next turn's. That costs a second at most in a script.

With the fix undone, the test fails: the clock has 2 microseconds.
