# A new table that was renamed after a lost reply was created again, or lost its files

- **Harm:** lost data
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `CatalogCommitTest.aNewTableThatIsRenamedAfterALostReplyIsFound`

## How it showed

The job created the table again and deleted the first one's manifests. If the name had been taken, it failed and deleted
the data.

## Cause

A missing table counted as a sign of trouble only if the job had a base.

## Fix

In doubt, and if the job has written manifests, every table that the catalog lists is searched for its snapshot. If the
namespace cannot be listed, the job ends as `OUTCOME_UNKNOWN`. The manifests of a creation's other tries are never
tidied. The search costs one request for each table. Ending every doubtful creation as unknown was rejected: a lost
reply alone must not do that. A new table that is dropped, with its files left, still looks like one that was never
made.
