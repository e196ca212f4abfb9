# A new table that was dropped after a lost reply was made again

- **Harm:** wrong answer
- **Found by:** the author of an earlier fix, by reading
- **Test:** `CatalogCommitTest.aNewTableThatIsDroppedAfterALostReplyIsNotMadeAgain`

## How it showed
A catalog created a job's table, and its reply was lost. Someone dropped the table and left its files. The job created it again.

## Cause
A table that has been dropped looks like one that was never made.

## Fix
0.3.0 sent an `Idempotency-Key`, which many catalogs ignore. Now [a rename publishes the table](../creating-in-a-catalog.md), and that cannot work twice.
