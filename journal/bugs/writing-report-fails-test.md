# A worker's periodic report failed a test now and then

- **Harm:** misleads
- **Found by:** CI
- **Test:** `MachineFaultTest.aSummaryThatFitsNoMessageIsReportedOnALinkThatStaysOpen`

## How it showed

On a loaded machine the test got `Writing` where it expected `TaskFinished`.

## Cause

A worker reports at intervals what its unfinished runs hold. The test's tasks write megabytes, so one can be under way then. The product was right.

## Fix

The test pool passes over that report, as over `TaskStarted`, unless a test asks for it.
