# A replica's old reply was believed over a confirmed write

- **Harm:** an unjust failure, and a false statement
- **Found by:** an independent tester (a model), of the part "specs"
- **Test:** `CatalogTraitsTest.statementsWaitForAReplica`

## How it showed
With reads a second behind, a creation or a rename worked and then failed. By reading, a query after an insert could also miss its rows.

## Cause
Every step is judged by the look that follows it, which was taken to be fresh.

## Fix
After a confirmed change of a name or a namespace, the client waits up to 10 s for a look that shows it, at the cost of one more request.
It also remembers for 20 s which metadata files have successors, and loads a table again while it gets one of those. That needs no request if the catalog is fresh.

## Not chosen
Comparing `last-updated-ms`: it follows the writers' clocks, and can go back.
