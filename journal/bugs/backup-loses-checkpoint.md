# A backup without metadata was restored as a nearly empty pool

- **Harm:** lost data
- **Found by:** an independent tester (a model), operator's tools
- **Test:** `WitnessTest.aCopiedCheckpointIsNotMistakenForTheChangesThatLostToIt`, `noGenerationBeginsFromChangesWhoseCheckpointIsMissing`

## How it showed
A leader stalled as it claimed a checkpoint, and won that number just before its successor. A later copy of the bucket to a folder was restored with 3 of 140 jobs,
no tokens, and an operator's token that had been replaced. Nothing was logged.

## Cause
Where a claim [has lost its content's name](state-backup-unreadable.md), the newest of the contents was taken, as holding all that the winner did. That is false if the
winner is a checkpoint. The loser's few changes were read as the whole log.

## Fix
A content must name the same checkpoint as the testimony after it. If there is none after it, all that it builds on must still be there. And a generation is
built only from testimonies that all name its checkpoint, so a backup that lacks the right content is refused.
