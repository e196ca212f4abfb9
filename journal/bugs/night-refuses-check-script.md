# A night refused a check that followed `USE`

- **Harm:** unjust failure
- **Found by:** an independent tester (a model), of plain use
- **Test:** `ScriptTextsTest`

## How it showed

`USE ops; SELECT assert_true(…) FROM t` was refused, and the jobs after it failed. 0.4.0 ran it.

## Cause

Since [an earlier fix](night-query-writes-nothing.md), any one query gets an output, also if the pool refuses one after its first statements.

## Fix

If it cannot have an output and each of its columns is a check, it is a script.
Any other such query [gets its output](night-refuses-query-after-setup.md), or is refused: as a script it would succeed and write nothing.
