# Keys that the store did not know failed jobs, if `state` was local

- **Harm:** never ends
- **Found by:** an independent tester (a model), core and promises
- **Test:** `HopelessCommitTest.keysThatTheStoreDoesNotKnowOnlyCostTime`, `S3FaultsTest.keysThatTheStoreDoesNotKnowAreNamedEvenByAHeadAndCountAsAnOutage`

## How it showed

For four seconds the store answered `InvalidAccessKeyId`. A job that pinned its inputs then failed as `ACCESS_DENIED`, and so did its chain.

## Cause

The leader told its own bad keys from a denied job only by listing `state`, which shows nothing if that is a local folder.

## Fix

The store's own code decides, for every call of the leader, and such a refusal is not counted against a commit. A refused HEAD has no code, so it now costs a GET for one.
A leader whose keys are unknown for 20 s hands over, as one that gets no answer does. With a local `state`, keys that are valid but have lost their rights still look like a denied job.
