# An Airflow try follows an earlier job only if nothing has changed

## The problem

A retry must follow the job of the try before, or an append would publish twice. A cleared task must
run a new job, since its input was probably corrected. When a task is cleared after its process has
died, Airflow tells the next try exactly what it tells a retry. Three bugs came from guessing which
it was: [a dead task](bugs/airflow-clear-of-dead-task-keeps-job.md),
[a dead scheduler](bugs/airflow-clear-of-orphan-keeps-job.md) and
[a subclass](bugs/airflow-subclass-clear-keeps-job.md).

## Options

| Option | Why not |
|---|---|
| A listener raises `max_tries` | It was in 0.3.0. No listener is called when a scheduler resets another's tasks, and it cannot recognise every subclass |
| A try number beyond `max_tries` + 1 proves a clear | A reset with no clear gives that too, so a new job would append twice |
| A key for each try | Every retry appends twice |
| Digests in the status and in `explain`, which the client compares | A job that reads the table it writes changes its own input. A deleted output goes unseen. Each client would repeat the logic |

## The rule

The operator stops asking whether such a task was cleared, and asks whether it matters.
`POST /v1/jobs/{id}/compare` pins the request's tables again, on the job's own clock, and compares
three things.

- **The request,** by the fingerprint that keys already use.
- **The input,** by a digest of every file's version, the tables' definitions and their columns. It is
  logged with the pin, and stays when the plan is deleted. Files of the output table have a digest
  of their own, which may differ if the table's latest commit is the job's.
- **The output** of a job that succeeded. An object must still be the job's. A table must have the
  job's commit in its history, all of that commit's files, and no later deletes.
  If the job replaced all rows, its commit must be the latest.

If all are the same, a new job would publish the same, and the try follows the old one. Otherwise
it cancels that and submits another. If the cancel comes too late, the task fails and names the
job, since only a person knows whether its rows should stay.

## What it costs

- A retry pins and plans once more.
- A retry fails if its job has succeeded and its input has grown since, or if a template gives each try another value.
- A compaction or an expired snapshot counts as a changed output. That errs towards asking.
- A job that 0.3.0 pinned has no digest, so its input counts as changed.
