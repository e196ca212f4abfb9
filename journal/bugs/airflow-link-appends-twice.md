# A link in the output's path hid a task's job from its retry

- **Harm:** lost data
- **Found by:** an independent tester (a model), the operator's tools
- **Test:** `test_retries.py`, `test_a_job_is_found_however_the_pool_names_its_output`

## How it showed

The run was set to `queued` between two tries, and the retry appended a second time to a table whose path went through a link.

## Cause

The operator knows its jobs from another Airflow's by their output, and the pool gives that with links followed.

## Fix

A key now ends in a digest of the output as the task wrote it, and a job with that digest is its own too. A retry whose output is rendered anew still finds the earlier job, by
the rest of its key. It could miss that job if the submission was still on its way when its try died, so [the output has since moved to a parameter](airflow-late-submission-other-output.md).

The first fix followed links on Airflow's machine, and failed the task where it lacked the folder. Another tester broke it within minutes: a container can have the folder
but not the link, which appended twice, and a folder that Airflow's user may not enter raised `PermissionError`. No view of Airflow's says what the pool sees.
