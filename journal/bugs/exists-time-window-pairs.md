# An `EXISTS` over two tables with a time window on each makes all pairs of a key

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the later fixes to SQL
- **Test:** `JoinKeysTest.anExistsThinsEachOfTwoTablesByItsOwnWindow`

## How it showed

`EXISTS (FROM scans s, alarms a WHERE s.hub = o.hub AND a.hub = o.hub AND s.t BETWEEN o.t - 60 AND o.t + 60 AND a.t BETWEEN o.t - 60 AND o.t + 60)`,
with 50 outer rows, 500,000 scans, 250,000 alarms and 20 hubs, was cancelled after 40 s. So it was on 0.2.0. Before [a fix](exists-over-two-tables-pairs-rows.md) of another
such query it took 1 s. As `(SELECT count(*) …) > 0` it takes 0.7 s. A window on one table only, `NOT EXISTS` and `LEFT JOIN LATERAL` were each cancelled after 8 s.

`EXISTS (FROM ev e, pay p WHERE e.t > o.t AND e.body::INT = o.id AND p.oid = o.id)`, with 100,000 outer rows, was cancelled after 40 s too, though its keys have many values.
The 100,000 rows that the inequality drops hold `n/a`. Before that fix it took under half a second, and 0.2.0 had not ended it after 8 s.

## Cause

`Decorrelator.joinAbove` ties the tables through the distinct hubs, and tests the windows only in the semi join above. The join below it has 6 billion rows.

The second query has another cause. `OuterKeys.withRejected` keeps each row whose key is a bad cast for the conditions above, and so pairs it with every outer value.
With `e.kind < 9`, which drops those rows first, it takes 0.3 s.

## Fix

`UnlinkedTables` makes one `EXISTS` for each set of tables that conditions link, so no pairs are made, and `OuterKeys` is not needed.
The part with a cast is tested last. Where no order of the parts keeps each cast behind what is written before it, the subquery stays whole.

That alone left `NOT EXISTS (… e.hub = o.hub AND e.t > o.t AND p.oid = o.id)` running after 10 s, since under `NOT` or `OR` each part is a count.
A part with a range now counts a semi join of one row. With two tables of 500,000 rows, each of these queries takes 2 to 5 s in `reference`, start included, on a busy machine.
