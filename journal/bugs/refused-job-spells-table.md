# A job that was refused gave its letter case to a later table

- **Harm:** a wrong name
- **Found by:** an independent tester (a model)
- **Test:** `ScriptsInCatalogTest.aRefusedJobGivesNoTableItsLetterCase`

## How it showed
An append to `YEARS` was refused for its SQL. One to `Years`, within a minute, created `YEARS`.

## Cause
[Jobs agree on a spelling](case-twins.md) before they are logged, and only a timer ended that claim.

## Fix
It ends with the submission.
