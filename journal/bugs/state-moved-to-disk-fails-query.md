# A query fails or hangs once its state is moved from a bucket to a disk

- **Harm:** a hang; an unjust failure
- **Found by:** an independent tester (a model), of the fixes of trails
- **Test:** `MovedStateTest.anUploadOfTheFormerBucketCountsAsGoneOnADisk`

## How it showed

A `state` in a bucket was restored to a local folder. An unfinished query, or a script's `SELECT`, waited with "This node has no folder …/results", or failed as `INTERNAL_ERROR` with "UUID string too large".
0.4.0 succeeded, and so do moves to a bucket.

## Cause

By reading: a result's URL follows the state, but the job keeps the bucket's upload. `LocalUpload` takes only a UUID for an id. And nothing has made the folder of results, which a worker takes for a missing mount.

## Fix, after 0.5.0

[One mark](../one-mark.md) replaced trails. A restore ends the query with a reason. If the move is declared current, the bucket's upload counts as gone, and another is opened.
