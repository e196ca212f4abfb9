# After one slow election, every later failover waited 4 or 16 s

- **Harm:** pool down
- **Found by:** a model that compared the manual with that of 0.2.0
- **Test:** `JoiningTest.votesThatComeLateElectALeaderInTheEnd`, `RatisSettingsTest.aLongWaitForVotesLastsUntilItIsEnded`

## How it showed
The manual said that the wait stayed long until the coordinator was restarted, which promised less than 0.2.0's.

## Cause
The fix of `slow-sync-no-leader` raised the timeout that Ratis reads once, at its start.

## Fix
Once a leader has stood for 10 s, the timeout is set back in the running member. That takes reflection, so a new version of Ratis must pass the test.
While disks stay slow, each election first spends some terms on finding that out again.

A first fix raised only Ratis's timeouts for a first election. It passed the tests, and brought `slow-sync-no-leader` back: those end after the first round that is lost, too.
