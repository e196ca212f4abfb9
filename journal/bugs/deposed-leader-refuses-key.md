# A deposed leader answered 409 for a key whose job had succeeded

- **Harm:** misleads
- **Found by:** an independent tester (a model), record
- **Test:** `RequestsTest.aLateCopyOfARefusedRequestIsRefusedToo`

## How it showed

It saw the output that its successor's job had written, and no job with that key in its own log.

## Cause

A refusal needed no proof that the log was current.

## Fix

Every refusal of a submission passes through the log, on condition that the key is still free. The test shows that passage, and does not depose a leader.
