# A busy leader gave healthy workers up, and then asked them all again

- **Harm:** misleads
- **Found by:** a run on 220 machines
- **Test:** `LeaderLoadTest`

## How it showed
With no fault, workers went silent 3,003 times in one job, which read its input five times. The answer was right.

## Cause
Decoding a stage's summaries stalled the threads that carry pings and heartbeats. Pings counted as they were queued.
One lost holder discarded every answer, so all holders were asked again.

## Fix
See [the leader's load](../leader-load.md).
