# Pins below a slow prefix keep the turns that tables with many footers need

- **Harm:** pool down
- **Found by:** an independent tester (a model), trying the fixes to memory
- **Test:** `ManyFootersTest.noTurnIsHeldWhileTheStoreIsRead`
- **Open:** found too late for a change to what bounds the leader's heap

## How it showed
While two jobs of a team pinned tables at 4 s a read, its submission on a healthy table of 45 files, 60 columns and 25 row groups was unanswered after 45 s.
Four jobs of two other teams did the same.

## Cause
Since the fix of [wide footers](wide-footers-kill-leader.md), `Examiner` takes a long listing's turn once footers take 1/256 of the heap, and keeps it through all its reads.

## Fix
None was tried. A pin that gets no turn could go on within its small room, and read footers twice.
