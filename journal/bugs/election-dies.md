# Two survivors never elected a leader after one failed write

- **Harm:** pool down
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `JoiningTest.survivorsWhoCouldNotWriteTheirTermsElectALeaderOnceTheyCan`

## How it showed
Both followers could not write their term for a few seconds as the leader died. They never stood again.

## Cause
Ratis ends an election's thread when it throws, and the member stays a candidate, which counted as alive.

## Fix
A member that is a candidate for five seconds on end is started again, in the same generation. One whose peers are all silent is
too, which costs nothing.
