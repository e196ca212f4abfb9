# A state that was restored without its witness began an empty pool

- **Harm:** lost data
- **Found by:** an independent tester (a model)
- **Test:** `JoiningTest.aStateThatWasRestoredWithoutItsWitnessIsNoNewPool`; `WitnessTest.aStateIsNewUnlessItHasWhatFollowsAFounding`

## How it showed
`state` was restored without `witness/`, beside emptied coordinators. They started, and knew no job. In a bucket all of `witness/` is empty objects, which a tool for copying may skip.

## Cause
No testimony and an empty disk were taken for a first start.

## Fix
A coordinator refuses to start if the state has anything that is only written after the first testimony: a generation's base, or a takeover or content with a later number.
`owner` is no such sign, as it is written before. It lists the witness once more before it refuses, since another member may have founded the pool meanwhile.

A copy that lacks only the last testimonies is still taken for the earlier backup that it equals.
