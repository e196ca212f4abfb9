# A REST catalog's passing 500 leaves a job with a weaker trail

- **Harm:** lost data
- **Found by:** an independent tester (a model), of the fixes of restores
- **Test:** `CatalogTrailsTest`; `VouchingTest.aBriefRefusalIsWaitedOut`, `aPlaceThatRefusedTheSubmissionStillHearsOfTheCommit` and `butIsWaitedForIfNoOtherPlaceIsLeft`

## How it showed

With a local `state`, the catalog answered 500 to a staged creation for a second. A plain restart then ended a queued script as `OUTCOME_UNKNOWN`. After a restore of the whole folder, a `DROP TABLE IF EXISTS` that was sent again under its key dropped a newer table. With 503 it did not.

After a second of 403 or of a full quota at the submission, or with a spare place that was throttled for 100 s, a restore published an output twice.

## Cause

`RestRoot` takes a 500 for a catalog that cannot stage, since a lasting one had held up every keyed write. Any one refusal counted as lasting, and settled the place for the life of the job. A fault of the spare place was ignored.

## Fix

No status says whether a refusal will last, so time does.

- A refusal that would leave a job without proof is tried again for 5 s.
- A catalog that does not tell its folder is taken to have the one that it told before.
- If the refusal outlasts that, the job logs what has no proof. Each announcement is still offered there, and those places are read after a cold start.
- If only the spare place is left, its passing fault gives the submission a 503.

A place that refuses for good costs a coordinator's first submission 5 s. What is left, if a place refuses both the submission and the commit, is [`restored-trail-publishes-twice`](restored-trail-publishes-twice.md).
