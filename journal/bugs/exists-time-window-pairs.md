# An `EXISTS` over two tables with a time window on each makes all pairs of a key

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the later fixes to SQL
- **Test:** `JoinKeysTest.anExistsThinsEachOfTwoTablesByItsOwnWindow`
- **Open**

## How it showed

`EXISTS (FROM scans s, alarms a WHERE s.hub = o.hub AND a.hub = o.hub AND s.t BETWEEN o.t - 60 AND o.t + 60 AND a.t BETWEEN o.t - 60 AND o.t + 60)`,
with 50 outer rows, 500,000 scans, 250,000 alarms and 20 hubs, was cancelled after 40 s. So it was on 0.2.0. Before [a fix](exists-over-two-tables-pairs-rows.md) of another
such query it took 1 s. As `(SELECT count(*) …) > 0` it takes 0.7 s.

## Cause

`Decorrelator.joinAbove` ties the tables through the distinct hubs, and tests the windows only in the semi join above. The join below it has 6 billion rows.

## Fix

None was built, since each of the last two changes here made another query slow. Each table could first be thinned by a semi join on its own conditions.
With no condition across the tables, the subquery is two `EXISTS`.
