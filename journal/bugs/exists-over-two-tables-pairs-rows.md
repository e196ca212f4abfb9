# An `EXISTS` over two tables that only the outer row ties makes every matching pair

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the later fixes to SQL and files
- **Test:** `JoinKeysTest.anExistsWithATinySecondTableStopsAtItsFirstMatch`
- **Open:** the test has the plan of the inequality only

## How it showed

`EXISTS (FROM offers f, rates r WHERE f.region = o.region AND r.cur = o.cur AND f.price * r.rate > o.amount)`, with a million orders, 100,000 offers in 5 regions and 3 rates,
gave the right answer after 45 s. 0.2.0 takes 4 s. With the key `s.d = CAST(o.ts AS DATE)` and no inequality with the outer row, a like query takes 16 s instead of 0.2 s.

## Cause

[An earlier fix](lifted-conditions-leave-no-key.md) runs such a subquery over the distinct outer values, however small one table is. Those values include `amount` or `ts`,
so they are nearly as many as the outer rows. An inner join makes all their pairs with the offers of their region, where the semi join stopped at the first.

## Fix

None yet, and none was tried. Undoing that fix would pair two large tables in full again. Distinct values of only the equalities' outer sides, with the inequality still lifted, should serve both shapes.
