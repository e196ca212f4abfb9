# A dead try's late submission and its retry both run, if their outputs differ

- **Harm:** lost data
- **Found by:** a reader of the changed tests (a model)
- **Test:** `test_retries.py`, `test_a_late_submission_is_the_only_job_though_the_output_is_rendered_anew`
- **Open:** it is the price of a fix for a worse bug

## How it showed

Against a stand-in for the pool: the retry looks before the first submission is logged, and submits under another key.

## Cause

Since [the key names the output](airflow-link-appends-twice.md), two tries with different outputs have different keys.

## Fix

None. Leaving the output out of the key brings back the second append behind a link, which needs no race. The pool keeps only the resolved path, so nothing else tells
whose job it is.
