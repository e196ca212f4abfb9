# A silent bucket held up first uploads to any other

- **Harm:** pool down
- **Found by:** an independent tester (a model), leads
- **Test:** `StoreTrialTest.aSilentBucketHoldsUpNoTrialInAnother`

## How it showed

It took a local `state`, with which the store is tried before the first upload.

## Cause

Trials took turns across buckets.

## Fix

They take turns in each bucket.
