# Readers that were uploading had their shared exchange remade for ever

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `StagingTest.aJobThatIsAskedToGoAloneGivesUpALayoutThatRestsOnAnExchange`

## How it showed
All workers but one were lost as the readers of an exchange came to upload. The exchange did not fit the last disk, and other jobs
waited too.

## Cause
Readers are asked once to stop sharing, but one that had a layout gave it up only if the shared stage had failed.

## Fix
Going alone always gives up a layout that rests on a shared stage. Such a reader redoes its work, and takes a new upload.
