# Workers with more slots than cores redid work with no fault

- **Harm:** misleads
- **Found by:** a night on 30 one-core machines of eight slots, which redid 309 slot-seconds
- **Test:** `StragglersTest`

## How it showed
On four one-core workers of eight slots, a first and a second night at scale 0.25 redid 36 and 43 slot-seconds. The answers were right.

## Cause
There were two. A task that shared its core with seven others was compared with tasks that had had one each, and was duplicated for being late.
That was our first guess, and mending it alone left 62 and 32 slot-seconds.

Most were scans that jobs had begun alone, and given up when their table came to be shared. Eight slots count the same wasted CPU four times as often as two.
On 220 workers of two slots, such scans were 548 slot-seconds, in a night that discarded 566.

## Fix
Workers say how many cores they have. A task's time counts more slowly while it shares one with more tasks than its stage's ended ones did, and a
slot with no core to itself is not spare. A scan that had sharers when it last ran now shares from the start.

The second and third nights then redid 0.2 and 0 slot-seconds. **A pool's first night still redid 53,** since nothing yet says which tables are shared.
