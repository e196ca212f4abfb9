# A summary that was slow to cross was asked for again for ever

- **Harm:** never ends
- **Found by:** an independent tester (a model), record
- **Test:** `StuckWorkTest.aSummaryThatIsSlowToCrossArrivesInTheEnd`

## How it showed
On a link of 10 Mbit/s, a summary of 5 MB took over 3 s. The worker was given up each time, 15 times in 75 s.

## Cause
Heartbeats queue behind the summary, and the answer of an ended session is dropped.

## Fix
A worker that goes silent while it owes a summary is allowed twice the silence the next time that it owes one, until it restarts.
The first rounds are still lost, and each new leader learns anew.

In 0.4.0 that gave way to a plainer rule: bytes of a summary that keep arriving are a sign of life, so the first try succeeds.
