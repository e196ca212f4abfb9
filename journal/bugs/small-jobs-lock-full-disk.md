# A large job and a few small ones stood still on a full disk

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the fixes to the scheduler
- **Test:** `DiskTurnsTest.smallJobsThatAreStuckBesideALargeOneMakeWayForIt`

## How it showed
One job filled the disks while two clients sent small jobs. All three only failed and retried, though each fitted alone.

## Cause
Together the small jobs held over a tenth of the disk, so the large one was not taken to be alone there. Each held too little to be
made to wait. Where they held under a tenth, the test showed the other side: the large job failed as too large, for lack of just their room.

## Fix
Once a job has found no room for 10 s, every job that holds any of that disk contends for a turn. That also comes before a job is
failed, if others hold over 2%. A small job may now wait for the whole of a large one.
