# A late commit in format 1 undid a rollback

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of the part "journal"
- **Test:** `CatalogEvidenceTest.aLateCommitInFormatOneUndoesNoRollback`

## How it showed
In a REST catalog, a held request landed after its twin had been rolled back and expired, and the rows returned.

## Cause
Format 1 has no sequence numbers, so all that the request required held again.

## Fix
Each commit in format 1 also requires the last column id, which never goes back. Before a try that follows a doubtful one, a request of its own raises that, by adding a schema that is never used.
Raising it within the second try would not do, since that may be the late one. A tag would do too, but would keep a snapshot for good.
