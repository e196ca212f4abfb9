# A committing job could not be cancelled, even while nothing could be published

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `HopelessCommitTest.aCancellationBetweenTwoUploadsFailsTheJobOnceTheTroubleHasLasted`, `oneThatMayYetWorkWaitsWithItsReasonUntilItIsCancelled`, `aCancellationLosesToATryThatFindsRoom`

## How it showed

Its upload had been dropped, and the store took no new one. The job waited for as long as that lasted, and every cancellation lost.

## Cause

The log refused a cancellation once any upload had been decided.

## Fix

From 20 s after a decided upload was found unpublished, a cancellation makes the job fail, with the store's code and answer, whenever no upload can be published. If one can, as while a full disk is tried again,
the cancellation waits for the next try's result: the upload is then dropped, or the job has succeeded. While a call is in doubt it loses, as before.

The first fix ended such a job as `cancelled`, which broke the promise that a `committing` job never is. It does not fail at once, since one lost upload passes in a moment. A new leader counts the 20 s afresh.
