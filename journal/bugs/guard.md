# A cast failed on a row that an earlier condition removes

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `GuardsTest.noCastFailsOnARowThatIsRemovedBeforeIt`

## How it showed

Valid queries failed with `BAD_CAST`, such as `(SELECT max(body::INTEGER) FROM t WHERE t.kind = k.kind)` for kinds whose bodies are numbers.

## Cause

`Simplifier` lifted any common equality out of an OR, ahead of its guards. `Decorrelator` lifted a correlated WHERE above the
projection, and took outer values from before an `IN`. Two more were found with them: a subquery in a branch of a `CASE` ran for
every row, and an outer join's key ignored the conditions before it.

## Fix

Each asks `Failures.mayReject`, so other queries keep their plans.

- A subquery's rows are semi-joined to the outer values before anything that may reject one. `OuterRows` gives the values of the
  rows that are left, and `Branches` says which rows reach a subquery. The outer rows are then read twice, or stored.
- Such an equality stays in its OR. `GuardedKeys` gives the join a key that is null where the same table's guards fail. A key of
  `TRY_CAST` was rejected: it would drop a bad row that does reach the cast, with no error.

Each such subquery of a WHERE doubles the written plan, and 14 passed its limit. So later ones use the rows that the first few left.
`docs/engine.md` lists the places where a guard still does not hold.
