# A job went on reading after its grant was revoked

- **Harm:** security
- **Found by:** the manual's own caveat, reproduced by an independent tester (a model)
- **Test:** `test_guards.py`, `test_a_revoked_read_fails_the_jobs_that_have_pinned_files_there`

## How it showed

A query that waited for a slot read the folder after `team revoke`, and the team fetched every row.

## Cause

Files were judged only when they were pinned.

## Fix

`ReadCheck` has them judged again whenever the team may have lost a grant, also under the next leader. The job waits for that.

## What else was considered

Comparing names on the leader's thread would miss a link into the revoked folder, and fail one out of it.
