# After one slow election, every later failover waited 4 or 16 s

- **Harm:** pool down
- **Found by:** a model that compared the manual with that of 0.2.0
- **Test:** `RatisSettingsTest.aLongWaitForVotesEndsOnceALeaderIsHeard`

## How it showed
The manual said that the wait stayed long until the coordinator was restarted, which promised less than 0.2.0's.

## Cause
The fix of `slow-sync-no-leader` raised the timeout that Ratis reads once, at its start.

## Fix
It raises only Ratis's timeouts for a first election, which Ratis itself drops when it hears of a leader. Nothing is restarted to come down.
While disks stay slow, each election first spends four terms on finding that out again.
