# A sound job was refused when a column had no value

- **Harm:** misleads
- **Found by:** an independent tester (a model), connectors
- **Test:** `EmptyNightTest`

## How it showed

On a night with only a header, `sum(amount)`, `coalesce(x, 0)` and `day + 1` did not fit their table, and `day - INTERVAL 1 DAY` and `lead(hub, 1, 'end')` were refused.
The same cause made `lag(hub, 1, '007')`, and `coalesce(hub, '007')` after a full join with USING, give 7.

## Cause

Such a column is bound as the keyword NULL, and arithmetic on that is of integers.

## Fix

`ValuelessColumns` binds the query again with a type for one such column at a time, and keeps a type that takes the binder further, or makes more outputs fit the table.
A query that was accepted is bound once, as before. `lag`, `lead` and USING no longer give the NULL a type.

Leaving every call on a NULL untyped was considered: it cannot mend `coalesce(x, 0)`, and changes the types of `NULL + 1`.

**Cost:** a refused query is bound up to eight times for each such column, within a fixed budget. A table that is first made on an empty night still gets integer columns.
