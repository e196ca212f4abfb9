# A plain 409 ended as OUTCOME_UNKNOWN

- **Harm:** misleads
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `CatalogCommitTest.aLostRaceLeavesNoDoubt`

## How it showed

An append lost one race to a writer that also expired a snapshot.

## Cause

Each try raised the doubt, and nothing lowered it. A failed read or ten lost races raised it too.

## Fix

A request is sent once, so a conflict from the catalog itself, or a refusal, restores the doubt that there was before. A
call reports only what its own tries may have done.
