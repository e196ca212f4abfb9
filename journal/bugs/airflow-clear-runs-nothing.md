# A cleared task succeeded with its old job

- **Harm:** lost data
- **Found by:** an independent tester (a model), connectors
- **Test:** `test_retries.py`, `test_a_clear_in_a_running_dag_run_runs_a_new_job`

## How it showed

After `retries` was lowered by one, a cleared task succeeded at once, and nothing ran for the corrected input.

## Cause

The key relied on a clear raising `max_tries`. A clear sets it to the tries so far plus `retries`, which can be what it was.

## Fix

A clear of a run that has ended gives the run a new `start_date`, which is in the key now. In a run that goes on, no field of Airflow 3.1 changes
at every clear and at no retry: `clear_number` counts only clears of ended runs, and the task instance's id changes at both.

Putting `retries` in the key was the first idea. It makes a retry append twice if `retries` is edited between two tries. Instead, `max_tries` minus
`retries` says after which try a clear would have come. If the last job is older than that and has succeeded, the two cases differ only in whether the
try before left a result. Airflow sends the keys of such results to the next try, in a private attribute, and the operator reads it there.
A later try, or one with `do_xcom_push=False`, has no such evidence. It fails, names the job, and asks for another clear.

One case is still taken for a retry: `retries` is lowered, and a task that *failed* although its job succeeded is cleared in a run that goes on.
It then succeeds with that job.
