# A retry whose parameters had changed was always refused

- **Harm:** misleads
- **Found by:** an independent tester (a model), commits
- **Test:** `test_retries.py`, `test_a_retry_with_other_parameters_runs_a_new_job_or_follows_the_old`

## How it showed

A parameter such as `{{ ti.try_number }}` differed between tries. Every retry was refused for reusing a key, so none ran a job.

## Cause

To learn what had become of an earlier try's job, the operator submitted the new parameters under the old key.

## Fix

`GET /v1/jobs` takes `key`, and the operator looks the job up. The leader first commits a barrier, since a deposed one would say that there is none.

A lookup alone would have opened a race: a submission from a try that died can still be in the leader's hands, and land beside the retry's. So keys count
jobs and not tries. A number is used again until it has a job, and whichever submission is second is refused and follows the first.
