# A test of running totals failed now and then

- **Harm:** misleads
- **Found by:** `IcebergTablesTest`, on a loaded machine
- **Test:** `IcebergTablesTest.onlyTodaysRowsReachLargeTotalsFromOtherWorkers`

## How it showed

A stage had 2.5 MB from other workers, where 4 KB was usual.

## Cause

The first guess was that load had moved tasks. But all of the stage's input is 9 KB, and a store that took 5 s for each read changed nothing.
Copies of its output count too. An earlier test on the same pool kills workers, after which the leader rightly copies any run that was slow to make. With that test first and reads of 0.4 s, it failed.

## Fix

The test runs before any worker is lost. Its limits are the same.
