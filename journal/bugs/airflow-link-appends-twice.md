# A link in the output's path hid a task's job from its retry

- **Harm:** lost data
- **Found by:** an independent tester (a model), the operator's tools
- **Test:** `test_retries.py`, `test_a_job_is_found_through_a_link` and `test_no_second_job_runs_where_only_the_pool_can_follow_the_link`

## How it showed

The run was set to `queued` between two tries, and the retry appended a second time to a table whose path went through a link.

## Cause

The operator knows its jobs from another Airflow's by their output, and the pool gives that with links followed.

## Fix

It also compares the path with links followed. Where Airflow's machine lacks the folder, a retry that finds such a job under another path fails and names it.
So does a cleared task while such a job is unfinished. A digest of the output in the key was the other idea: a retry whose output is templated anew would then leave its first job running.
