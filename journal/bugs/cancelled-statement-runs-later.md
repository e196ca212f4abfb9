# A cancellation missed a submission that was under way

- **Harm:** lost data
- **Found by:** an independent tester (a model), testing clients
- **Test:** `test_gateway.py`, `test_a_statement_that_is_cancelled_with_no_leader_never_runs`, `test_an_interrupted_submission_is_cancelled_whenever_it_arrives`

## How it showed

A `DROP` that was cancelled with no leader ran later. So did the `DELETE` of an interrupted `daybreak sql` or `query`.

## Cause

A job could be cancelled only by its id, and the gateway kept sending a cancelled request.

## Fix

`POST /v1/cancel` cancels by key, and logs a receipt that refuses a later copy. The gateway looks for a cancellation before each try.
