# A leader that alone could not reach S3 led on, if its state was a folder

- **Harm:** pool down
- **Found by:** an independent tester (a model), operating
- **Test:** `PassingFaultsTest.aLeaderThatAloneCannotReachS3HandsOver`

## How it showed
An accepted job never ended and no new one was taken, beside two coordinators that reached the store.

## Cause
A leader handed over only for the state store.

## Fix
It also hands over once S3 has answered none of its requests for 20 s. Any answer counts, an error too, so a throttled prefix
deposes nobody. It does not ask whether a follower does better, which would need a new call between coordinators. So if S3 is down
for all the lead goes round, and each coordinator waits twice as long each time, up to 11 minutes.
