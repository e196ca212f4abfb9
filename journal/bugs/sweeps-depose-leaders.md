# Thousands of jobs that ended together deposed one leader after another

- **Harm:** pool down
- **Found by:** an independent tester (a model), core and promises
- **Test:** `OneJobsTroubleTest.jobsThatFailTogetherTakeTurnsAtTheStore`, `OneJobsTroubleTest.theSweepsOfManyTeamsAreBoundedToo`

## How it showed
9,000 waiting jobs failed together, with a slow store. Four leaders in two minutes stepped down, as their witness timed out. The
tester's own proxy was not ruled out.

## Cause
A leader began the sweep of every ended job at once, through the client that the witness uses, and each next leader began them
again. So did the look for its output that a job takes after a new generation.

## Fix
`CallTurns` lets 64 of each kind run at once, and 16 of one team, and teams take turns. The leftovers of many jobs go later. The
tests count the calls; the run with 9,000 jobs was not repeated.
