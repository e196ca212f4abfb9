# A revoked token kept its team from connecting

- **Harm:** a team is locked out of one coordinator for 8 hours
- **Found by:** an independent tester (a model), in 0.5.0
- **Test:** `ConnectionsTest`

## How it showed

A client leaked 1,000 sessions. After its token was revoked, the team's new token got `LIMIT_EXCEEDED`.

## Cause

Only idle sessions were closed.

## Fix

The gateway asks the leader about its sessions' tokens each minute, and when a limit is reached. It closes the sessions and sockets of those that have ended.
