# Two `team limit` commands at once lost one limit

- **Harm:** lost data
- **Found by:** an independent tester (a model), operator
- **Test:** `RequestsTest.aChangeOfOneLimitLeavesTheOthers`

## How it showed

One set `--time` and one `--written`. Both exited with 0, and one limit was gone.

## Cause

The command read the limits, merged them and sent them all back.

## Fix

It sends only those that are named, by `POST`, and the log merges them. That is a new stored record.
