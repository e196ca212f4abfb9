# Ten more clauses were accepted and ignored

- **Harm:** lost history, wrong answer
- **Found by:** the author of the fix, in [the sweep](../accepted-clauses.md)
- **Test:** `AcceptedClausesTest.aClauseThatWouldBeIgnoredIsRefusedByName`

## How it showed
`CALL other.system.expire_snapshots` expired the pool's own table of that name. `REFRESH MATERIALIZED VIEW` succeeded and did nothing. The sweep marks the others.

## Cause
The grammar shares rules between statements, and their readers took only the parts that they knew.

## Fix
Each is refused by name.
