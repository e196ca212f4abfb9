# Work that the next leader redid was not counted as redone

- **Harm:** misleads
- **Found by:** an independent tester (a model), in a browser
- **Test:** `TrueFiguresTest.workThatIsRedoneUnderTheNextLeaderCountsAsRedone`

## How it showed

A worker was killed, and then the leader. The job showed "Recomputed 0 ms, Redone 0", beside the slot time that it had lost.

## Cause

Only the leader that saw a split done knew that it ever was.

## Fix

A stage's logged figures count the splits that were done for the first time. Whatever passes the stage's number of splits was redone, with its share of the time.
That shows only towards the stage's end, and leaves out the old leader's last second. The pool's own total still counts this work as useful.
