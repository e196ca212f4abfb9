# A catalog's secret that was refused for five seconds failed committing jobs

- **Harm:** never ends
- **Found by:** an independent tester (a model), commits
- **Test:** `CatalogCommitTest.aCommitWaitsWhileThePoolsSecretIsRefused`

## How it showed

During a rotation of the token, jobs failed as `ACCESS_DENIED` after all their work.

## Cause

A 401 was a refusal of the job, and three quick ones ended it.

## Fix

A refusal of the pool's secret, or a secret's file that cannot be read, is an outage: commits and pinning wait, with the
reason in the status. A submission is refused as `STORE_UNAVAILABLE`.
