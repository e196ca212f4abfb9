# The manual said that an unreached subquery cannot fail

- **Harm:** misleads
- **Found by:** an independent tester (a model), clients and connectors
- **Test:** none, since only the manual changed

## How it showed

`CASE WHEN day > 9 THEN (SELECT sum(raw::INT) FROM t) END` failed on a bad value although no row had such a day. DuckDB fails too.

## Cause

A subquery that reads nothing of the outer row is computed once, by itself, before any row reaches it.

## Fix

The manual says so. Guarding it as a correlated subquery is guarded was not tried: every such subquery with a cast, behind any condition, would wait for a pass over the outer rows.
