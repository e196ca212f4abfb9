# A `CASE` on the left of `IN` does not guard its subquery

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the later fixes to SQL and files
- **Test:** `GuardsTest.aCaseBeforeAnInGuardsItsSubquery`
- **Open:** not tried

## How it showed

A cast in a correlated subquery failed the job on a row that the `CASE` around it excludes. 0.2.0 does the same.

## Cause

Not looked for.

## Fix

None yet.
