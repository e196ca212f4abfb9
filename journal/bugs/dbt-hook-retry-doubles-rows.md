# dbt's retry of a statement with no node_id ran twice

- **Harm:** doubled rows
- **Found by:** an independent tester (a model), testing the fixes to clients and connectors
- **Test:** `test_gateway.py`, `test_dbts_retry_over_http_needs_no_comment` and `test_dbts_retry_of_a_hook_that_failed_halfway_runs_nothing`

## How it showed

One lost poll doubled an `INSERT` of `run-operation`, of `on-run-end`, or of a project with its own `query-comment`. So it did in a hook that failed after its `INSERT`.

## Cause

Only the comment showed that the client was dbt, and any failure was taken to have changed nothing.

## Fix

The path that dbt posts to marks its whole connection. The job's statements say whether a failure had changed anything.
