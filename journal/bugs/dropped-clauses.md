# Four clauses were accepted and then dropped

- **Harm:** wrong answer
- **Found by:** the author of the fix
- **Test:** `ExpectedRowsTest.clausesAreHonouredOrRefused`

## How it showed

`NATURAL JOIN … ON` ignored its condition, and `NATURAL ASOF JOIN` was a plain join. A second window of one name replaced the first, as did a second `REPLACE` of one column.

## Cause

Calcite's validator, which refuses these, is not used.

## Fix

Each is refused.
