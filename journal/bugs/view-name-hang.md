# A job that wrote to a view's name stayed committing for ever

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `CatalogCommitTest.aViewsNameIsRefusedOrFailsTheJob`

## How it showed

The catalog answered each commit with 409, and each try left two more files.

## Cause

Every conflict was taken for a lost race.

## Fix

A view's name is refused at submission. A conflict that leaves the table as it was is tried again for 13 s, and then
fails the job as `OUTPUT_EXISTS`, once no request can be under way.
