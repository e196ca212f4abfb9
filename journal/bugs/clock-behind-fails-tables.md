# Writes failed as BAD_DATA if any writer's clock had been ahead of the leader's

- **Harm:** never ends
- **Found by:** an independent tester (a model), record
- **Test:** `IcebergDamageTest.aTableWhoseHistoryIsAheadOfTheClockIsWrittenAndItsTimesDoNotGoBack`

## How it showed

After one append with a clock ten minutes fast, every job on that table failed until the time had caught up.

## Cause

The library stamps a snapshot by this machine's clock, and refuses a history that goes back by over a minute.

## Fix

`StandIn` gives it the version without its logs, and then stamps the snapshot no earlier than the table's last change.
In a catalog it follows the `Date` of the catalog's replies, since the catalog makes the same check by its own clock.
