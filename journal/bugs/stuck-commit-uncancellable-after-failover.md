# The manual promised a way out of a stuck commit that a new leader does not give for 15 minutes

- **Harm:** misleads
- **Found by:** an independent tester (a model), of the fixes to commits
- **Test:** `HopelessCommitTest.aNewLeaderGivesUpNoCommitWhileTheLastOnesCallMayLand`

## How it showed
A local output had waited for room for over 20 s, and the leader was killed. Every cancel then left it `committing`.

## Cause
The last leader's call to publish may yet land, so a new one gives up no upload for 15 minutes. `promises.md` said so, and `api.md`
and `files.md`, on [the new way out](cancel-loses-between-uploads.md), did not.

## Fix
Both pages say it, and the test holds the code to it. The wait is unchanged: without it a job could be reported failed, and then
be published by a leader that had only paused.
