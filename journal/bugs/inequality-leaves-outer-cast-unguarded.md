# An earlier inequality does not guard the cast keys of a subquery over two tables

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the later fixes to SQL
- **Test:** `GuardsTest.anInequalityGuardsTheCastKeysOfTwoTables`

## How it showed

`(SELECT count(*) FROM b, c WHERE c.id > o.id AND CAST(c.z AS INT) = o.v AND b.v = CAST(o.z AS INT))` fails as `BAD_CAST`, though no bad row passes `c.id > o.id`.
The manual says that a key is guarded by the conditions before it. 0.2.0 and DuckDB fail too. With `c.v` for the first cast it answers, and so does the same body as an `EXISTS` in a `WHERE`.

## Cause

Not traced. The tables probably meet the outer values by a cast key before the inequality is tested.

## Fix

The subquery now gives [a value and a fault](../subquery-faults.md). Its keys cannot fail, and their faults are sought among the rows that pass the inequality.
