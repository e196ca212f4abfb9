# A late creation outlived the job that wrote its rows

- **Harm:** a stray table that names the real table's files
- **Found by:** an independent tester (a model), of the part "promise"
- **Test:** `ScriptsInCatalogTest.aJobWhoseCreationGotNoReplyKeepsSweeping`

## How it showed
In a REST catalog, the request that makes a `CREATE TABLE AS` under its hidden name got a 504, and landed 8 s later. The job had succeeded by a second try, and `daybreak_new_…` stayed.

## Cause
A job that succeeds kept sweeping only if a commit had got no reply. That request is none, since only the rename publishes.

## Fix
A job that found no table, and had to try its commit again, now sweeps for 15 minutes. That costs about six more sweeps.

The first test passed without the fix. It sent the request twice under one `Idempotency-Key`, which the test server heeds.
