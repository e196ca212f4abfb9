# A worker that was out of descriptors never reconnected to a coordinator

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `PassingFaultsTest.aWorkerThatHadNoDescriptorForItsLinkReconnects`

## How it showed
The worker had no descriptors for three seconds while a coordinator was down, and was lost whenever that one led.

## Cause
If Netty cannot open a socket it returns a stand-in channel that never closes, and the next try waited for its close.

## Fix
The socket is opened first, and a failure is thrown. The next try is set whatever the exception.
