# A commit beside a drop was reported failed, or unknown

- **Harm:** wrong answer
- **Found by:** two independent testers (models), of the parts "promise-check" and "deletions"
- **Test:** `FolderRacesTest` (the inserts, and the replacement), `CatalogEvidenceTest.aDropLeavesWhatAnInsertInDoubtNeeds`

## How it showed
An `INSERT` whose rows had been read failed with "Submit the job again". One that came after the drop ended as `OUTCOME_UNKNOWN`, in a REST catalog after eight searches of all tables. `CREATE OR REPLACE` failed if its table was dropped.

## Cause
A drop took the only evidence with it, and the versions that it had yet to delete were taken for late ones.

## Fix
The drop's mark or note keeps the table's last receipts (`DropNote`). They show that the job had committed, or that it had not, and a statement then runs again.
A catalog may refuse a drop after its note is written, so there the lack of a receipt counts only once one search has not found the table.
Another program's drop leaves nothing, and stays a known issue.
