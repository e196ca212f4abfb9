# No leader was elected while the coordinators' disks took a second to sync

- **Harm:** pool down
- **Found by:** an independent tester (a model), record
- **Test:** `JoiningTest.votesThatComeLateElectALeaderInTheEnd`

## How it showed
The sitting leader served jobs. Once it was restarted, terms went by without a leader for as long as the disks were slow.

## Cause
A voter syncs before it answers, and a candidate waited at most a second.

## Fix
After four terms without a leader a coordinator starts Raft again, with elections that may take four times as long, and then
sixteen. Only the upper end of the wait grows, so heartbeats keep their pace, and members with different waits work together.
The longer wait ends soon after that election (`election-wait-stays-long`).
