# After a restore, a job was cancelled with its output in place if one look failed

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), operator's tools
- **Test:** `RestoredJobTest.aCancellationOutlastsALookThatFails`, `aStoreThatIsDownHoldsUpAFailureButNoCancellation`

## How it showed
A job had succeeded since the backup. It was cancelled while the catalog answered 503, and was reported `cancelled` with its rows in the table.

## Cause
A cancel waited for one try of the look, whatever came of it, so that the job had a way out.

## Fix
The cancel of a job that may have been restored waits 20 s for a look that tells. Then the job ends as `OUTCOME_UNKNOWN`, with the store's answer, and its files stay.
So it still has a way out, which claims nothing. The second test had expected `cancelled` there, against the first promise.
