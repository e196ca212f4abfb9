# A new leader charged a shared exchange to each of its readers

- **Harm:** never ends
- **Found by:** an independent tester (a model), record
- **Test:** `OneJobsTroubleTest.aSharedStageThatAnEarlierLeaderSawFinishIsChargedToNoJob`

## How it showed

Three jobs within their `--written` limits failed after a change of leader.

## Cause

It summed the bytes of all inherited stages.

## Fix

Shared stages are left out, as are those that an upgrade made the job give up.
