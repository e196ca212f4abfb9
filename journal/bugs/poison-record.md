# One submission stopped every coordinator for good

- **Harm:** pool down
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `StoredTest.aRecordWithAVeryLongNameIsReadBack`

## How it showed

A parameter name of 26,000 accented letters, sent as UTF-16, was logged. Every replay then threw.

## Cause

The decoder kept Jackson's limit of 50,000 bytes for a name. The encoder has none.

## Fix

The decoder reads whatever can be written, which also revives such a log. Each proposal of a client is decoded once, on its own thread, before it is queued. That costs one more encoding of each.
