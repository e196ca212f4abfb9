# After a change of leader, disks that were full for a moment failed a job

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `WhoseFaultTest.aLeaderThatHasSeenOnlySqueezedDisksWaitsForRoom`

## How it showed
Another program filled the disks for 25 s, and `DISK_FULL` came in seconds.

## Cause
The job's bytes were compared with the largest capacity that this leader had seen, which was the squeezed one.

## Fix
Workers report their limit, a new field of the protocol, and only a job that fills that fails early. With no `workers.disk`, a job
that fits nowhere always takes a minute to fail.
