# A fetch never ended after the worker had been out of descriptors

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `TimersTest.aTaskThatThrowsRunsAgain`, `PassingFaultsTest.aWorkerThatHadNoDescriptorForItsLinkReconnects`

## How it showed
A job waited for ever for its input, beside workers that answered pings.

## Cause
The connection waited for the same stand-in channel as in `descriptors-link`. Closing it threw, which ended the timer for silent
peers.

## Fix
There is no stand-in any more, so the calls fail and are repeated. The worker's timers for peers, for writing runs out and for
measuring the disk all survive a throw.
