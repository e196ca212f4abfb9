# A REST catalog's passing 500 leaves a job with a weaker trail

- **Harm:** lost data
- **Found by:** an independent tester (a model), of the fixes of restores
- **Test:** none yet

## How it showed

With a local `state`, the catalog answered 500 to a staged creation for a second. A plain restart then ended a queued script as `OUTCOME_UNKNOWN`. After a restore of the whole folder, a `DROP TABLE IF EXISTS` that was sent again under its key dropped a newer table. With 503 it does not.

## Cause

`RestRoot` takes a 500 for a catalog that cannot stage, since a lasting one had held up every keyed write.

## Fix

**Open.** None has been tried.

Two more passing faults are taken for lasting ones: a second of 403 or of a full quota at submission, and a spare place that is throttled for 100 s. After either, a restore published an output twice.
