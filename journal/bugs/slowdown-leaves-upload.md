# An upload that the store opened as it answered SlowDown stayed open

- **Harm:** misleads
- **Found by:** the promise check
- **Test:** `S3RepliesTest.anUploadThatMayHaveBeenOpenedIsNotOpenedAgainUnseen`

## How it showed

An empty upload was listed after its job had ended.

## Cause

The call was repeated unseen, so the leader had no cause to sweep the key.

## Fix

A throttled opening fails as `GIVEN_UP`. The leader opens another and sweeps, which costs it a few listings over 15 minutes. `reference` and the store's trial just try again.
