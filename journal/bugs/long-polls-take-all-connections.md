# One team's long polls shut everyone out of the API

- **Harm:** pool down
- **Found by:** an independent reviewer (a model), bounds
- **Test:** `SmallLeaderTest.oneTeamsLongPollsLeaveConnectionsForOthers`

## How it showed

With 10,000 long polls of one team open, which is one for each job that it may have, the leader reset the connections of another team and of `/healthz`.

## Cause

The server takes 10,000 connections. Only requests' bodies were counted by team, and a poll has none.

## Fix

A team may have 5,000 requests under way and the pool 6,000, or 9,000 with those of teams that have few. Beyond that a request gets 503, which clients repeat.
A team at its limit has its own submissions wait too. Connections that have sent no whole head are still counted only for the pool.
