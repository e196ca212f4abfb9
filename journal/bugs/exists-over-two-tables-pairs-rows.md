# An `EXISTS` over two tables that only the outer row ties makes every matching pair

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the later fixes to SQL and files
- **Test:** `JoinKeysTest.anExistsWithATinySecondTableStopsAtItsFirstMatch`

## How it showed

`EXISTS (FROM offers f, rates r WHERE f.region = o.region AND r.cur = o.cur AND f.price * r.rate > o.amount)`, with a million orders, 100,000 offers in 5 regions and 3 rates,
gave the right answer after 45 s. 0.2.0 takes 4 s. With the key `s.d = CAST(o.ts AS DATE)` and no inequality with the outer row, a like query takes 16 s instead of 0.2 s.

## Cause

[An earlier fix](lifted-conditions-leave-no-key.md) runs such a subquery over the distinct outer values, however small one table is. Those values include `amount` or `ts`,
so they are nearly as many as the outer rows. An inner join makes all their pairs with the offers of their region, where the semi join stopped at the first.

## Fix

`OuterKeys` joins the tables through the distinct outer sides of the equalities, and all conditions stay in the semi join above. Each pair that some outer row asks for
is made once, so there are never more than in 0.2.0. A row whose own key is a bad cast is kept for the conditions above; a strict key there would have lost its guards.

The cost: an inequality no longer thins one table before it meets the other, which is [an open bug](exists-time-window-pairs.md). Of 15,500 random queries none had an answer other than DuckDB's. Four that answered now fail on a bad
cast that no earlier condition guards, as the manual allows. Some plans have far higher estimates, since the tiny table of values is taken for a foreign key's target; those that were timed were no slower.
