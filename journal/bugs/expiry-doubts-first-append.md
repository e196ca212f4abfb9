# An expiry left a job in doubt that was older than its table

- **Harm:** an unjust failure
- **Found by:** an independent tester (a model), of the part "core"
- **Test:** `ReceiptsInTablesTest.soTheyDoForAJobThatIsOlderThanItsTable`, `ScriptsInCatalogTest.anExpiryKeepsAllForAJobThatIsOlderThanItsTable`

## How it showed
An append was submitted before its table existed, and was committing when the coordinators restarted. It ended as `OUTCOME_UNKNOWN` if the pool had expired snapshots of that table meanwhile.

## Cause
Both the expiry and the proof by receipts went by the job's base, and it had none.

## Fix
The pool's expiry keeps all snapshots for such a job. And receipts that go back to the table's creator are whole, whoever has expired snapshots.
The oldest snapshot may then not be the first, so its job no longer vouches that the table is no copy of the doubted rows.
