# One table of long records below a slow prefix held up other teams' submissions

- **Harm:** pool down
- **Found by:** an independent tester (a model), trying the fixes to memory
- **Test:** `ReadTurnsTest.callersTakeTurnsAtABudget`

## How it showed
While one job sampled 48 JSON documents of 8 MB at 0.7 s a read, another team's submission on one file with a record of 1.2 MB took 44 s.

## Cause
The fix of [long records](long-records-kill-leader.md) gave such samples a few places, with one queue for all. One pin put 48 reads in it.

## Fix
`ReadBudget` lets one read of each caller into the queue, so pins take turns. The heap's bound is the same.
A place is still held while the store is read, so a sample can wait for one file of each slow pin.
