# A summary that fitted no message was asked for again for ever

- **Harm:** never ends
- **Found by:** the author of the fix of `wide-rows-summary`, by reading
- **Test:** `MachineFaultTest.aSummaryThatFitsNoMessageIsReportedOnALinkThatStaysOpen`, `StuckWorkTest.aSummaryThatCannotBeSentFailsItsStageAtTheThirdTry`

## How it showed
A test's worker with a summary of 72 MiB closed its link, which a leader takes for a lost worker.

## Cause
A link closes on a message that it cannot encode. Each split's list of files is capped, but not their sum on a worker.

## Fix
The worker sends `SummaryUnsent` in its place (protocol 5). It may only have lacked memory, so the job fails at the third, with the cause.
