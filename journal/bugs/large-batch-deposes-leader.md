# A batch of large jobs passed the size of a Raft entry

- **Harm:** pool down
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `OutboxTest.aBatchFitsARaftEntryWhereverItsBulkLies`

## How it showed

24 jobs with 0.9 MB of `null_text` each made the leader resign, and then its successors.

## Cause

Batches were filled by a guess that left out some fields.

## Fix

`Footprint` walks every field of any record. A client's proposal that is too large alone is refused, and a burst of events is logged in pieces.
