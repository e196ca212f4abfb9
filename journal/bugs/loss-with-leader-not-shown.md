# A job did not show the loss of a worker that died with the leader

- **Harm:** misleads
- **Found by:** an independent tester (a model), in a browser
- **Test:** `TrueFiguresTest.aJobShowsTheLossOfAWorkerThatDiedWithTheLeader`, `TrueFiguresTest.aWorkerThatIsRestartedAsTheLeaderChangesIsShownAsLostOnce`, `TrueFiguresTest.aLossOutlivesASecondFailoverBeforeTheWorkerIsGivenUp`

## How it showed
A worker and the leader were killed at once. The job showed no loss. If the worker was restarted at once, no page did.

## Cause
Which jobs a worker held was known only to the leader that died, and a restarted worker was taken for the old one.

## Fix
Each job's workers are logged with their incarnations when they change, about 4,096 a second at most (`Entry.Holders`, in stored format 2).
A new leader names those jobs in the loss. It cannot say what each lost, nor name a job that came to the worker in the last second.
