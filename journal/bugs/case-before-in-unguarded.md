# A `CASE` on the left of `IN` does not guard its subquery

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the later fixes to SQL and files
- **Test:** `GuardsTest.aCaseBeforeAnInGuardsItsSubquery`

## How it showed

A cast in a correlated subquery failed the job on a row that the `CASE` around it excludes. 0.2.0 does the same.

## Cause

The search of an `IN` is a subquery that reads the value on its left. A subquery's result that another subquery reads was joined in for all rows. So was one in the test
for a null value, since the whole `IN` counted as having no branches. A `CASE` around the whole `IN` had the same gap.

## Fix

Commit e3369b11 gave such a result the guards of the subquery that reads it, and of the branches in which it stands there.
Its first form added to a map while it computed an entry of it, which random queries found. In the second, each search of an `IN` with several columns
computed the value anew, until the query was refused as too large.

The third form passed the test, but [had valid queries refused](guarded-ins-refused.md) that 0.2.0 answers. It was taken back, since this bug is as old as 0.2.0 and needs a bad value.
Keeping it for a single subquery on the left of the `IN` was not tried. A fix must compute the guarded value once, for all searches of the `IN`.

The subquery now gives [a value and a fault](../subquery-faults.md), once for all searches. The `CASE` guards the fault as it guards any expression.
