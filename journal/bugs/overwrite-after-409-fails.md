# A job with `overwrite` failed for an output that was written before it was accepted

- **Harm:** never ends
- **Found by:** an independent tester (a model), record
- **Test:** `RequestsTest.aJobLooksAgainAtAnOutputThatWasPublishedWhileItWasPrepared`

## How it showed

A client retried on 409 until the job was taken, which then failed as `OUTPUT_EXISTS`.

## Cause

The output's ETag was read before planning, and its owner checked only afterwards.

## Fix

A submission is prepared again if a job has published its output meanwhile.
