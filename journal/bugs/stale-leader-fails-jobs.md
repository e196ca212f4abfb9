# Old keys on the leader alone failed a job for good

- **Harm:** never ends
- **Found by:** an independent tester (a model), operating
- **Test:** `HopelessCommitTest.aLeaderThatIsRefusedItsOwnFolderBlamesNoJob`

## How it showed

An append failed as `ACCESS_DENIED` in the seconds before the leader handed over.

## Cause

A refusal of `state` became the job's error.

## Fix

A refusal of `state` is an outage. After a refusal anywhere else the leader lists `state`, and blames the job only if that is served.
