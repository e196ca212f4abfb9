# One worker with a slow link from the leader held up every team's jobs

- **Harm:** misleads
- **Found by:** an independent tester (a model), slow links
- **Test:** `SlowLinkTest.aJobDoesNotWaitForAWorkerThatIsEverFurtherBehindWhileAnotherIsIdle`

## How it showed
The link to one of three workers had 256 kbit/s, and one team ran jobs with programs of 0.4 MB. Another team's jobs of 1 to 2 s took up to 37 s.
No job failed, and the worker showed as up, with no event.

## Cause
The fix for [a slow link from the leader](slow-link-from-leader.md) kept the worker however far behind it was. It was still given tasks, and its summaries had no time limit while their requests queued.

## Fix
That fix is undone, with its message, so a worker that is six pings behind is given up, as in 0.2.0. The cost is that the older bug is open again.
In one run of 80 s each, side by side, 12 short jobs ended before the change, the longest in 20 s, and over 100 after it, the longest in 7 s.
