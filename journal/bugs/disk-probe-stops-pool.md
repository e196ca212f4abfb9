# A follower with an empty disk left a busy pool without a leader

- **Harm:** pool down
- **Found by:** an independent tester (a model), of the core, with `script-check`
- **Test:** `RaftDiskTest`

## How it showed
One follower was started on an empty disk, and no leader answered for 15 to 25 s.

## Cause
Before it ends a generation, a coordinator tries its disk with 8 MB. `Files.write` with `SYNC` made 1,024 synced writes of that.
If a busy leader took the witness's next number first, the probe was made again, after the generation had been ended.

## Fix
The probe is written, and then synced once. It is still repeated after such a race.
The tester's script then showed 2.3 s without a leader, but gave no verdict, since a sync took only 2 ms at the time.
