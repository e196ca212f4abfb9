# An empty 200 to the opening of an upload left the job running for ever

- **Harm:** never ends
- **Found by:** an independent tester (a model), record
- **Test:** `S3RepliesTest.aWriteIsLeftInDoubt`

## How it showed

The job had done all its work, and gave no reason.

## Cause

The upload's id was null, and the leader's thread died of it before it reported the call.

## Fix

A reply with no id is doubtful. Another upload is opened, and the key is swept.
