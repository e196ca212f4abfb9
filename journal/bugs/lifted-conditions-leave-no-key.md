# Two tables of a subquery that only the outer row ties were paired in full

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the fixes to SQL
- **Test:** `JoinKeysTest.tablesThatOnlyTheOuterRowTiesAreJoinedThroughIt`

## How it showed

Two queries that 0.2.0 answers at once did not end. In one, a nested subquery has its key to the outermost row and an inequality with the middle one.
In the other, a subquery joins a table by its key and unnests the outer row's text. Earlier fixes caused both.

## Cause

`Decorrelator` lifted both equalities with the outer row into the join above, and so left the join between the two tables with no key.
`EXISTS (FROM a, b WHERE a.id = o.x AND b.id = o.y)` had the same plan in 0.2.0 too, and those fixes had given more queries that shape.

## Fix

Lifted conditions are used only if keys inside the subquery tie together all the tables that their equalities read. Otherwise the subquery runs over the
distinct outer values, which both tables join by a key. That reads the outer rows once more, also where one of the two tables is tiny.
