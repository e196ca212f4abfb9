# A dead try's late submission and its retry both ran, if their outputs differed

- **Harm:** lost data
- **Found by:** a reader of the changed tests (a model)
- **Test:** `test_retries.py`, `test_a_late_submission_is_the_only_job_though_the_output_is_rendered_anew`, `test_a_job_behind_a_link_is_not_run_again_once_its_parameters_are_dropped`

## How it showed

Against a stand-in for the pool: the retry looks before the first submission is logged, and submits under another key.

## Cause

Since [the key names the output](airflow-link-appends-twice.md), two tries with different outputs have different keys.

## Fix

The key no longer names the output, so the pool takes one of the two submissions, and the retry follows it. The output as the task wrote it goes into a parameter,
`airflow.output_url`, which no query can name. That tells a job behind a link from another Airflow's, as the key's end did. On a real pool, with the first submission
forced between the retry's look and its own, there were two jobs before and one after.

A full history drops an ended job's parameters. Such a job counts as the task's own if it may have published, so the task fails and names it.
The job's name would last longer, but forecasts go by it. A second look after submitting would only narrow the race.
