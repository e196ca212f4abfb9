# A coordinator that had not joined took the replaced operator token

- **Harm:** pool down
- **Found by:** an independent tester (a model), commits
- **Test:** `RequestsTest.aCoordinatorThatHasNotJoinedAcceptsNoToken`, `RequestsTest.aFollowerGivesItsMetricsOnlyOnTheLeadersWord`

## How it showed

It answered `/v1/me` and `/metrics` to the first token.

## Cause

It judged by empty settings.

## Fix

Only the leader judges tokens. A follower asks it for `/metrics`, so with no leader there are no metrics; the packaged alert fires on their absence.
