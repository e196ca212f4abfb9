# Overwriting a colleague's file in a sticky folder stayed committing

- **Harm:** never ends
- **Found by:** an independent tester (a model), operator
- **Test:** `LocalOutputFaultsTest.aChangeThatIsNotPermittedIsARefusal`

## How it showed

The job copied its output again every 5 s.

## Cause

EPERM was taken for doubt.

## Fix

It is a refusal, and three fail the job as `ACCESS_DENIED`.
